-- At the agency, the erased accounts that a kiosk has enrolled again since. See `returned_keys.rs`.
CREATE TABLE returned_keys (
    address TEXT NOT NULL,
    kiosk TEXT NOT NULL,
    time INTEGER NOT NULL,
    is_answered INTEGER NOT NULL,
    PRIMARY KEY (address, kiosk)
) STRICT, WITHOUT ROWID;

-- At a kiosk, the accounts whose records it has replaced with tombstones.
CREATE TABLE tombstoned (address TEXT PRIMARY KEY) STRICT, WITHOUT ROWID;
