-- How far the agency has read each kiosk's list by the uplink. It changes with the records, so old books read the rest again.
CREATE TABLE list_cursors (
    kiosk TEXT PRIMARY KEY,
    -- The last record read: its id at the kiosk, and the hash of its encrypted bytes.
    last_id INTEGER NOT NULL,
    last_hash BLOB NOT NULL,
    -- The position of the next record in the list, and the latest time in the list so far.
    position INTEGER NOT NULL,
    time INTEGER NOT NULL
) STRICT, WITHOUT ROWID;
CREATE INDEX copy_of_list_cursors ON list_cursors (last_id, last_hash, position, time);
