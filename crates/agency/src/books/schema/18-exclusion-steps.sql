-- The last step of each account that has ever been excluded, as the agency's chain numbers them. See `exclusion_steps.rs`.
CREATE TABLE exclusion_steps (
    address TEXT PRIMARY KEY,
    step INTEGER NOT NULL,
    -- The chain says that its exclusion has ended, and these books do not.
    is_disputed INTEGER NOT NULL
) STRICT, WITHOUT ROWID;
CREATE INDEX copy_of_exclusion_steps ON exclusion_steps (is_disputed, step);

-- The files of kiosks' lists that have been read. See `KioskList::fingerprint`.
CREATE TABLE read_lists (fingerprint BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;
