-- A person's word that the bank has paid a batch. The batch itself is on the chain.
CREATE TABLE paid_batches (
    number INTEGER NOT NULL,
    tag INTEGER NOT NULL,
    time INTEGER NOT NULL,
    PRIMARY KEY (number, tag)
) STRICT;
