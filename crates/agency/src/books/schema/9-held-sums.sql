-- The batches whose original files were made from these books. For any other, `withheld` may lack a sum.
-- It starts empty, since a copy from lost books has left the same rows in `transfers` as a first file.
CREATE TABLE originals (tag INTEGER PRIMARY KEY) STRICT;
CREATE INDEX copy_of_originals ON originals (tag);

-- The grants for missing sends that have arrived since, once a person has decided about them.
CREATE TABLE decided_overpayments (address BLOB NOT NULL, reference TEXT NOT NULL, UNIQUE (address, reference)) STRICT;
-- A send's id is longer than almost any other reference.
CREATE INDEX rows_for_sends ON round_rows (address) WHERE length(reference) > 100;
