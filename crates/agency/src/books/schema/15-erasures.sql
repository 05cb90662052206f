-- The accounts whose household's details have been removed. `records` has one blank record for each.
CREATE TABLE erasures (
    address TEXT PRIMARY KEY,
    -- The same, as `round_rows` has it.
    account BLOB NOT NULL,
    -- An `Erasure`, in postcard.
    tombstone BLOB NOT NULL
) STRICT, WITHOUT ROWID;
CREATE INDEX copy_of_erasures ON erasures (account, tombstone);

-- The keyed hashes in those tombstones.
CREATE TABLE erased_hashes (hash INTEGER NOT NULL, erased TEXT NOT NULL, PRIMARY KEY (hash, erased)) STRICT, WITHOUT ROWID;
CREATE INDEX copy_of_erased_hashes ON erased_hashes (erased);

-- The records that match one of those hashes.
CREATE TABLE erased_twins (address TEXT NOT NULL, erased TEXT NOT NULL, PRIMARY KEY (address, erased)) STRICT, WITHOUT ROWID;
CREATE INDEX copy_of_erased_twins ON erased_twins (erased);

-- The idempotency keys of the rows in `round_rows` whose references are erased, 32 bytes each.
CREATE TABLE erased_references (
    round INTEGER NOT NULL,
    line INTEGER NOT NULL,
    masked_keys BLOB NOT NULL,
    PRIMARY KEY (round, line)
) STRICT, WITHOUT ROWID;
CREATE INDEX copy_of_erased_references ON erased_references (masked_keys);

-- The kiosks whose last list still had an erased account's details.
CREATE TABLE unerased_at_kiosks (kiosk TEXT NOT NULL, address TEXT NOT NULL, PRIMARY KEY (kiosk, address)) STRICT, WITHOUT ROWID;
CREATE INDEX copy_of_unerased_at_kiosks ON unerased_at_kiosks (address);

-- It has a row for each erasure that the file's free space, its log or an earlier copy of the books may not show yet.
CREATE TABLE pending_wipes (id INTEGER PRIMARY KEY) STRICT;
-- The earlier copies of the books in the data folder that were too damaged for the last erasure.
CREATE TABLE unerased_copies (name TEXT PRIMARY KEY) STRICT;
