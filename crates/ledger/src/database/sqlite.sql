-- The ledger's database. The schema itself refuses a repeat, a gap, an overdraft and any change to the past.

-- One row.
CREATE TABLE network (
    agency     BLOB NOT NULL,
    ledger     BLOB NOT NULL, -- the first key, which names the network
    handover   BLOB NOT NULL -- to this database's key, if that is a later one
) STRICT;

-- The gateways, and how long sends have waited: see notes.rs.
CREATE TABLE notes (kind TEXT, subject TEXT, value INTEGER NOT NULL, PRIMARY KEY (kind, subject)) STRICT;

CREATE TABLE checkpoints (
    number INTEGER PRIMARY KEY,
    prev   BLOB NOT NULL,
    hash   BLOB NOT NULL,
    entry  BLOB NOT NULL -- the signed checkpoint, and every block that it needs in order to count
) STRICT;

CREATE TABLE accounts (id INTEGER PRIMARY KEY, address BLOB NOT NULL UNIQUE) STRICT;

-- Written only by the triggers. Its rows are narrow because every checkpoint rewrites them all over the table.
CREATE TABLE balances (
    account INTEGER PRIMARY KEY REFERENCES accounts,
    height  INTEGER NOT NULL, -- how many of the account's blocks are posted
    balance INTEGER NOT NULL CONSTRAINT overdraft CHECK (balance >= 0)
) STRICT;

-- Only ever appended to, and with no other index, so that a posting costs the same however long history is.
CREATE TABLE postings (
    position   INTEGER PRIMARY KEY, -- the order applied, from 1
    checkpoint INTEGER NOT NULL REFERENCES checkpoints,
    account    INTEGER NOT NULL,
    seq        INTEGER NOT NULL,
    hash       BLOB NOT NULL,
    change     INTEGER NOT NULL,
    late_payee INTEGER REFERENCES accounts, -- of a send whose receive is posted already: who gets the money now
    late       INTEGER NOT NULL,
    forfeited  INTEGER NOT NULL, -- the rest of that money, which the lien on the payee's account keeps back
    CONSTRAINT late_credit CHECK (
        late >= 0 AND forfeited >= 0
        AND iif(late_payee IS NULL, late + forfeited = 0, change < 0 AND late + forfeited = -change)
    )
) STRICT;

CREATE TRIGGER checkpoints_form_a_chain BEFORE INSERT ON checkpoints BEGIN
    SELECT RAISE(ROLLBACK, 'out of turn')
    WHERE NEW.number != 1 + coalesce((SELECT max(number) FROM checkpoints), 0)
       OR NEW.prev != coalesce((SELECT hash FROM checkpoints WHERE number = NEW.number - 1), zeroblob(32));
END;

CREATE TRIGGER accounts_start_empty AFTER INSERT ON accounts BEGIN
    INSERT INTO balances VALUES (NEW.id, 0, 0);
END;

CREATE TRIGGER postings_follow_on AFTER INSERT ON postings BEGIN
    UPDATE balances SET height = height + 1, balance = balance + NEW.change
    WHERE account = NEW.account AND height = NEW.seq;
    SELECT RAISE(ROLLBACK, 'repeat or gap') WHERE changes() != 1;
    -- A late credit changes the payee's balance, and not her height.
    UPDATE balances SET balance = balance + NEW.late WHERE account = NEW.late_payee;
END;

CREATE TRIGGER checkpoints_never_change BEFORE UPDATE ON checkpoints BEGIN SELECT RAISE(ROLLBACK, 'append only'); END;
CREATE TRIGGER checkpoints_stay BEFORE DELETE ON checkpoints BEGIN SELECT RAISE(ROLLBACK, 'append only'); END;
CREATE TRIGGER postings_never_change BEFORE UPDATE ON postings BEGIN SELECT RAISE(ROLLBACK, 'append only'); END;
CREATE TRIGGER postings_stay BEFORE DELETE ON postings BEGIN SELECT RAISE(ROLLBACK, 'append only'); END;
