-- Whether a record is dated before one that the books already had from its kiosk. Each list has all of a kiosk's records, so it
-- comes from a thief of the key, or from before the kiosk lost its disk.
ALTER TABLE records ADD COLUMN is_backdated INTEGER NOT NULL DEFAULT 0;
ALTER TABLE households ADD COLUMN is_backdated INTEGER NOT NULL DEFAULT 0;
CREATE INDEX records_by_kiosk ON records (kiosk, time);

-- For each account that several kiosks have recorded, the one that enrolled it, once the chain shows that.
CREATE TABLE registrars (address TEXT PRIMARY KEY, kiosk TEXT) STRICT, WITHOUT ROWID;

-- One for each change to a row, so that a backup can tell an old disk from the books that it was made of.
CREATE TABLE changes (id INTEGER PRIMARY KEY) STRICT;
CREATE TRIGGER changed_setting AFTER INSERT ON settings WHEN new.name != 'sent' BEGIN INSERT INTO changes VALUES (random()); END;
CREATE TRIGGER changed_kiosk AFTER UPDATE OF name ON kiosks BEGIN INSERT INTO changes VALUES (random()); END;
CREATE TRIGGER changed_round AFTER UPDATE ON rounds WHEN old.confirmed != new.confirmed
BEGIN INSERT INTO changes VALUES (random()); END;
CREATE TRIGGER changed_name AFTER UPDATE ON names WHEN old.began_after_upgrade IS NOT new.began_after_upgrade
BEGIN INSERT INTO changes VALUES (random()); END;

-- SQLite has no checksums, but `integrity_check` compares each index with its table. So with these second copies, it notices a
-- changed byte in anything that decides who is paid. `records_by_kiosk` has all of its table's key.
CREATE INDEX copy_of_corrections ON corrections (address, agency, time, name, id_number, phone, place, members, bank, lost_phone);
CREATE INDEX copy_of_decisions ON decisions (address, time, is_paid, twins);
CREATE INDEX copy_of_bank_accounts ON bank_accounts (address, is_doubted);
CREATE INDEX copy_of_transfers ON transfers (tag, address, name, bank, currency);
CREATE INDEX copy_of_settings ON settings (name, value);
CREATE INDEX copy_of_names ON names (name, began_after_upgrade);
-- The condition keeps queries from reading the copy, which would hide damage to the table.
CREATE INDEX copy_of_staff ON staff (name, role, password_hash) WHERE name != '';
