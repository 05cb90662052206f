CREATE TABLE staff (
    name TEXT PRIMARY KEY COLLATE NOCASE,
    role TEXT NOT NULL CHECK (role IN ('removed', 'viewer', 'officer', 'approver')),
    -- Argon2id, as a PHC string.
    password_hash TEXT NOT NULL
) STRICT;

-- A call that one person has prepared, and that is made when another approves it.
CREATE TABLE proposals (
    id INTEGER PRIMARY KEY,
    time INTEGER NOT NULL,
    prepared_by TEXT NOT NULL COLLATE NOCASE,
    method TEXT NOT NULL,
    target TEXT NOT NULL,
    state TEXT NOT NULL CHECK (state IN ('waiting', 'approved', 'declined')),
    -- Its JSON, without any password's hash. A file has none.
    summary TEXT,
    body BLOB NOT NULL
) STRICT;
CREATE INDEX waiting_proposals ON proposals (id) WHERE state = 'waiting';

CREATE TABLE log (
    id INTEGER PRIMARY KEY,
    time INTEGER NOT NULL,
    who TEXT NOT NULL,
    action TEXT NOT NULL,
    call TEXT NOT NULL,
    proposal INTEGER REFERENCES proposals
) STRICT;
