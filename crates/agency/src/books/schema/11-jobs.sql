-- The node's work on a proposal that has been approved.
CREATE TABLE jobs (
    proposal INTEGER PRIMARY KEY REFERENCES proposals,
    time INTEGER NOT NULL,
    approved_by TEXT NOT NULL,
    state TEXT NOT NULL CHECK (state IN ('running', 'done', 'failed')),
    -- The digest of the payees and sums that its approver was shown.
    shown TEXT NOT NULL,
    -- A proposal's body has a second copy only while it waits.
    body_hash BLOB NOT NULL,
    -- What its call has set out to do, from just before the first change until it ends.
    mandate BLOB,
    -- JSON: how far it got, and why it failed.
    outcome TEXT
) STRICT;
CREATE INDEX copy_of_jobs ON jobs (state, time, approved_by, shown, body_hash, mandate, outcome);
