-- Times are in seconds since 1970, and amounts in cents.

-- On a kiosk: whom it has enrolled. Only the agency's key opens `sealed`.
CREATE TABLE enrolments (
    id INTEGER PRIMARY KEY,
    address TEXT NOT NULL UNIQUE,
    time INTEGER NOT NULL,
    -- A keyed hash of the ID number, by which the kiosk notices a second enrolment.
    identity_hash INTEGER,
    sealed BLOB
) STRICT;
CREATE INDEX enrolments_by_identity ON enrolments (identity_hash) WHERE identity_hash IS NOT NULL;

CREATE TABLE households (
    id INTEGER PRIMARY KEY,
    address TEXT NOT NULL UNIQUE,
    kiosk TEXT NOT NULL,
    time INTEGER NOT NULL,
    name TEXT NOT NULL,
    id_number TEXT NOT NULL,
    phone TEXT NOT NULL,
    place TEXT NOT NULL,
    members INTEGER NOT NULL,
    bank TEXT NOT NULL,
    lost_phone INTEGER NOT NULL,
    status TEXT NOT NULL CHECK (status IN ('ok', 'doubtful', 'excluded', 'replaced')),
    -- Why it is doubtful, and the earlier household that it looks like.
    doubt TEXT,
    twin TEXT,
    -- The forms in which details are compared.
    id_key TEXT,
    phone_key TEXT,
    name_key TEXT NOT NULL,
    place_key TEXT NOT NULL
) STRICT;
CREATE INDEX households_by_id_number ON households (id_key) WHERE id_key IS NOT NULL;
CREATE INDEX households_by_phone ON households (phone_key) WHERE phone_key IS NOT NULL;
CREATE INDEX households_by_name ON households (name_key, place_key);
CREATE INDEX households_by_status ON households (status, members);
CREATE INDEX households_by_kiosk ON households (kiosk);
CREATE VIRTUAL TABLE household_words USING fts5 (words, content = '', contentless_delete = 1, detail = none);

CREATE TABLE kiosks (
    address TEXT PRIMARY KEY,
    name TEXT NOT NULL DEFAULT '',
    quota INTEGER,
    ends INTEGER,
    -- When it made the latest list that has been read here.
    last_list INTEGER
) STRICT;

-- The chain has only hashes of these.
CREATE TABLE names (
    id INTEGER PRIMARY KEY,
    kind TEXT NOT NULL CHECK (kind IN ('programme', 'mint')),
    name TEXT NOT NULL,
    time INTEGER NOT NULL,
    began_after_upgrade INTEGER,
    UNIQUE (kind, name)
) STRICT;

-- A file that a programme has been asked to pay. What was paid is on the chain.
CREATE TABLE rounds (
    id INTEGER PRIMARY KEY,
    series BLOB NOT NULL,
    programme TEXT NOT NULL,
    file_hash BLOB NOT NULL,
    time INTEGER NOT NULL,
    confirmed TEXT NOT NULL,
    row_count INTEGER NOT NULL,
    cents INTEGER NOT NULL,
    UNIQUE (series, file_hash)
) STRICT;

CREATE TABLE round_rows (
    round INTEGER NOT NULL REFERENCES rounds,
    line INTEGER NOT NULL,
    -- These two are missing if the row could not be read.
    address BLOB,
    cents INTEGER,
    reference TEXT NOT NULL,
    -- Why it was left out when the file was last paid.
    fault TEXT,
    PRIMARY KEY (round, line)
) STRICT, WITHOUT ROWID;
CREATE INDEX faulty_rows_by_address ON round_rows (address) WHERE fault IS NOT NULL;

CREATE TABLE settings (name TEXT PRIMARY KEY, value TEXT NOT NULL) STRICT;
