-- Whom each batch pays, as it was approved. The sums are on the chain.
CREATE TABLE transfers (
    tag INTEGER NOT NULL,
    address TEXT NOT NULL,
    name TEXT NOT NULL,
    bank TEXT NOT NULL,
    -- It is set when the row is first in a file, and from then on the row never changes.
    currency TEXT,
    PRIMARY KEY (tag, address)
) STRICT, WITHOUT ROWID;

-- The latest that the console has given it.
ALTER TABLE kiosks ADD COLUMN certificate TEXT;
