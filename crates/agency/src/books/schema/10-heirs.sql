-- An officer's answer on whether a closed account and its heir are one household. The latest counts.
-- One with no time is what an earlier version had inferred.
CREATE TABLE heirs (
    id INTEGER PRIMARY KEY,
    address TEXT NOT NULL,
    heir TEXT NOT NULL,
    time INTEGER NOT NULL,
    is_same_household INTEGER NOT NULL
) STRICT;
CREATE INDEX copy_of_heirs ON heirs (address, heir, time, is_same_household);

-- It has a row until those inferences are in `heirs`. They need the chain's closings, which a migration lacks.
CREATE TABLE pending_merges (id INTEGER PRIMARY KEY) STRICT;
INSERT INTO pending_merges SELECT 1 WHERE EXISTS (SELECT 1 FROM records) OR EXISTS (SELECT 1 FROM corrections);

-- The address under which the register lists a further household that has shown the key of `account`. No key has that address.
CREATE TABLE second_households (listed_as TEXT PRIMARY KEY, account TEXT NOT NULL) STRICT, WITHOUT ROWID;
CREATE INDEX second_households_by_account ON second_households (account);
