-- A person's acts that have ended reports of lost phones. Each ends those on the chain that have a lower revision.
CREATE TABLE ended_reports (
    replacement TEXT NOT NULL,
    -- The phone that was reported. It is empty if the act was about every phone that the replacement may have reported.
    account TEXT NOT NULL,
    revision INTEGER NOT NULL,
    PRIMARY KEY (replacement, account, revision)
) STRICT, WITHOUT ROWID;
CREATE INDEX copy_of_ended_reports ON ended_reports (revision);
