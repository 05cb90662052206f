-- The cents that a batch has retired for a stall, and that its file has left out.
CREATE TABLE withheld (
    number INTEGER NOT NULL,
    tag INTEGER NOT NULL,
    address TEXT NOT NULL,
    cents INTEGER NOT NULL,
    PRIMARY KEY (number, tag, address)
) STRICT, WITHOUT ROWID;

-- The digest of the payees and sums that it was prepared for. If that is not known it is empty, and matches none.
ALTER TABLE proposals ADD COLUMN shown TEXT NOT NULL DEFAULT '';

-- Second copies of all that had none, so that `integrity_check` notices a changed byte anywhere.
CREATE INDEX copy_of_withheld ON withheld (cents);
CREATE INDEX copy_of_log ON log (time, who, action, call, proposal);
CREATE INDEX copy_of_proposals ON proposals (time, prepared_by COLLATE BINARY, method, target, state, summary, shown);
CREATE INDEX copy_of_bodies ON proposals (time, body) WHERE state = 'waiting';
CREATE INDEX copy_of_rounds ON rounds (time, programme, confirmed, row_count, cents);
CREATE INDEX copy_of_round_rows ON round_rows (round, line, address, cents, reference, fault);
CREATE INDEX copy_of_enrolments ON enrolments (time, sealed);
CREATE INDEX copy_of_kiosks ON kiosks (name, quota, ends, last_list, certificate);
CREATE INDEX copy_of_paid_batches ON paid_batches (time);
CREATE INDEX copy_of_names_times ON names (time);
CREATE INDEX copy_of_registrars ON registrars (kiosk);
