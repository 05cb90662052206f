-- The register stores what people have said and decided. `households` becomes an index that is derived from that.

-- What a kiosk, or the agency's own desk, has recorded of an account.
CREATE TABLE records (
    address TEXT NOT NULL,
    kiosk TEXT NOT NULL,
    time INTEGER NOT NULL,
    name TEXT NOT NULL,
    id_number TEXT NOT NULL,
    phone TEXT NOT NULL,
    place TEXT NOT NULL,
    members INTEGER NOT NULL,
    lost_phone INTEGER NOT NULL,
    -- Of an account's records, the lowest rank counts. 1: from a list. 0: from version 4, which wrote corrections into it.
    -- 2: the copy that version 4 made for an heir.
    rank INTEGER NOT NULL,
    -- In its kiosk's list. It orders the records of one second.
    position INTEGER NOT NULL,
    -- Whether it has only been in lists of a kiosk that was closed, or whose certificate had ended.
    is_doubted INTEGER NOT NULL,
    PRIMARY KEY (address, kiosk, time, name, id_number, phone, place, members, lost_phone)
) STRICT, WITHOUT ROWID;
INSERT INTO records
SELECT address, kiosk, time, name, id_number, phone, place, members, lost_phone,
    iif(EXISTS (
        SELECT 1 FROM households AS old INDEXED BY households_by_name
        WHERE (old.name_key, old.place_key) = (new.name_key, new.place_key) AND old.status = 'replaced' AND old.id < new.id
            AND (old.kiosk, old.time, old.name, old.id_number, old.phone, old.place, old.members, old.lost_phone)
              = (new.kiosk, new.time, new.name, new.id_number, new.phone, new.place, new.members, new.lost_phone)
    ), 2, 0),
    id, doubt IS 'closed-kiosk'
FROM households AS new;

-- What the agency has corrected. NULL leaves a detail as it is.
CREATE TABLE corrections (
    id INTEGER PRIMARY KEY,
    address TEXT NOT NULL,
    agency TEXT NOT NULL,
    time INTEGER NOT NULL,
    name TEXT,
    id_number TEXT,
    phone TEXT,
    place TEXT,
    members INTEGER,
    bank TEXT,
    lost_phone INTEGER
) STRICT;
CREATE INDEX corrections_by_address ON corrections (address);

-- Whether an account is to get grants. The latest counts.
CREATE TABLE decisions (
    id INTEGER PRIMARY KEY,
    address TEXT NOT NULL,
    time INTEGER NOT NULL,
    is_paid INTEGER NOT NULL,
    -- The accounts that it was known to look like, with spaces between them. The decision says nothing about any other.
    twins TEXT NOT NULL
) STRICT;
INSERT INTO decisions
SELECT NULL, address, 0, status = 'ok', coalesce(twin, '') FROM households
WHERE status = 'excluded' OR (status = 'ok' AND doubt IS NOT NULL) ORDER BY id;

-- A copy of what the chain says. An account that is closed to the agency has no heir.
CREATE TABLE closings (address TEXT PRIMARY KEY, heir TEXT) STRICT, WITHOUT ROWID;
CREATE INDEX closings_by_heir ON closings (heir);

ALTER TABLE bank_accounts RENAME TO first_bank_accounts;
CREATE TABLE bank_accounts (
    address TEXT NOT NULL,
    reported_by TEXT NOT NULL,
    bank TEXT NOT NULL,
    is_doubted INTEGER NOT NULL,
    PRIMARY KEY (address, reported_by, bank)
) STRICT, WITHOUT ROWID;
INSERT INTO bank_accounts SELECT address, reported_by, bank, 0 FROM first_bank_accounts;
DROP TABLE first_bank_accounts;

-- The details that count for each account. `index.rs` fills it from the records, the corrections and the closings.
DROP TABLE households;
CREATE TABLE households (
    id INTEGER PRIMARY KEY,
    address TEXT NOT NULL UNIQUE,
    kiosk TEXT NOT NULL,
    time INTEGER NOT NULL,
    position INTEGER NOT NULL,
    is_doubted INTEGER NOT NULL,
    -- Whether it has its members from an account that was closed to it.
    is_inherited INTEGER NOT NULL,
    name TEXT NOT NULL,
    id_number TEXT NOT NULL,
    phone TEXT NOT NULL,
    place TEXT NOT NULL,
    members INTEGER NOT NULL,
    lost_phone INTEGER NOT NULL,
    -- Two rows can be alike only if they agree in one of these three.
    id_key TEXT,
    phone_key TEXT,
    name_key TEXT NOT NULL,
    -- It is set on all rows that share a key, report a lost phone or are doubted. Setting it on others only costs time.
    may_be_doubtful INTEGER NOT NULL
) STRICT;
CREATE INDEX households_by_id_number ON households (id_key) WHERE id_key IS NOT NULL;
CREATE INDEX households_by_phone ON households (phone_key) WHERE phone_key IS NOT NULL;
CREATE INDEX households_by_name ON households (name_key);
CREATE INDEX households_by_members ON households (members);
CREATE INDEX households_by_kiosk ON households (kiosk, position);
CREATE INDEX households_by_time ON households (time, position);
CREATE INDEX households_to_compare ON households (address) WHERE may_be_doubtful;
-- The default tokenizer would split a word at each vowel sign.
DROP TABLE household_words;
CREATE VIRTUAL TABLE household_words USING fts5 (words, content = '', contentless_delete = 1, detail = none, tokenize = ascii);
