-- A kiosk's send to an account, once a person has confirmed a grant in view of it.
CREATE TABLE decided_kiosk_payments (
    send TEXT PRIMARY KEY,
    -- The last id in `names` then. The send still holds back the rows of the programmes up to that one.
    last_name INTEGER NOT NULL
) STRICT, WITHOUT ROWID;
CREATE INDEX copy_of_decided_kiosk_payments ON decided_kiosk_payments (last_name);
