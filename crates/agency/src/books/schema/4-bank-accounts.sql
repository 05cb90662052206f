-- What each kiosk, or the agency, has said of an account's bank account. The chain decides whose word counts.
CREATE TABLE bank_accounts (
    address TEXT NOT NULL,
    reported_by TEXT NOT NULL,
    bank TEXT NOT NULL,
    PRIMARY KEY (address, reported_by)
) STRICT, WITHOUT ROWID;
INSERT INTO bank_accounts SELECT address, kiosk, bank FROM households;
ALTER TABLE households DROP COLUMN bank;
