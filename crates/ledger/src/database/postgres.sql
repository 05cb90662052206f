-- The ledger's database. The schema itself refuses a repeat, a gap, an overdraft and any change to the past.

-- One row. Writers take turns by locking it.
CREATE TABLE network (format integer NOT NULL, agency bytea NOT NULL, ledger bytea NOT NULL, handover bytea NOT NULL);

-- The gateways, and how long sends have waited: see notes.rs.
CREATE TABLE notes (kind text, subject text, value bigint NOT NULL, PRIMARY KEY (kind, subject));

CREATE TABLE checkpoints (
    number bigint PRIMARY KEY,
    prev   bytea NOT NULL,
    hash   bytea NOT NULL,
    entry  bytea NOT NULL -- the signed checkpoint, and every block that it needs in order to count
);
-- Entries are mostly hashes, which do not compress.
ALTER TABLE checkpoints ALTER entry SET STORAGE EXTERNAL;

-- Written only by the trigger. Half of each page is free, so that an update leaves the index alone.
CREATE TABLE balances (
    account bytea PRIMARY KEY,
    height  bigint NOT NULL, -- how many of the account's blocks are posted
    balance bigint NOT NULL CONSTRAINT overdraft CHECK (balance >= 0)
) WITH (fillfactor = 50);

-- Only ever appended to, and with no other index, so that a posting costs the same however long history is.
CREATE TABLE postings (
    position   bigint PRIMARY KEY, -- the order applied, from 1
    checkpoint bigint NOT NULL,
    account    bytea NOT NULL,
    seq        bigint NOT NULL,
    hash       bytea NOT NULL,
    change     bigint NOT NULL,
    late_payee bytea, -- of a send whose receive is posted already: who gets the money now
    late       bigint NOT NULL,
    forfeited  bigint NOT NULL, -- the rest of that money, which the lien on the payee's account keeps back
    CONSTRAINT late_credit CHECK (
        late >= 0 AND forfeited >= 0
        AND CASE WHEN late_payee IS NULL THEN late + forfeited = 0 ELSE change < 0 AND late + forfeited = -change END
    )
);

CREATE FUNCTION check_chain() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF NEW.number <> 1 + coalesce((SELECT max(number) FROM checkpoints), 0) OR NEW.prev <> coalesce(
        (SELECT hash FROM checkpoints WHERE number = NEW.number - 1), decode(repeat('00', 32), 'hex')
    ) THEN
        RAISE 'out of turn';
    END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER checkpoints_form_a_chain BEFORE INSERT ON checkpoints FOR EACH ROW EXECUTE FUNCTION check_chain();

-- Runs once for all the postings of a statement, and checks the running height and balance after each of them.
CREATE FUNCTION apply_postings() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    in_sequence boolean;
    funded boolean;
BEGIN
    PERFORM FROM network FOR UPDATE;
    IF EXISTS (SELECT DISTINCT checkpoint FROM added EXCEPT
               SELECT number FROM checkpoints WHERE number = ANY (ARRAY(SELECT DISTINCT checkpoint FROM added))) THEN
        RAISE 'no such checkpoint';
    END IF;
    -- A late credit changes the payee's balance, and not her height. It has no sequence number.
    WITH entries AS (
        SELECT account, seq, change, position FROM added
        UNION ALL SELECT late_payee, NULL, late, position FROM added WHERE late > 0
    ), running AS (
        SELECT account, seq, change, seq - count(seq) OVER turn + 1 AS start, sum(change) OVER turn AS moved
        FROM entries WINDOW turn AS (PARTITION BY account ORDER BY position, change)
    ), moves AS (
        SELECT account, min(start) AS start, min(start) IS NOT DISTINCT FROM max(start) AS unbroken,
               count(seq) AS blocks, sum(change) AS moved, min(moved) AS lowest
        FROM running GROUP BY account
    ), opened AS (
        INSERT INTO balances SELECT account, blocks, moved FROM moves WHERE start = 0 AND unbroken
        ON CONFLICT DO NOTHING RETURNING account
    ), advanced AS (
        UPDATE balances SET height = height + blocks, balance = balance + moved
        FROM moves WHERE balances.account = moves.account AND height = coalesce(start, height) AND unbroken
        RETURNING balance - moved + lowest AS lowest
    ), applied AS (
        SELECT lowest FROM advanced UNION ALL SELECT lowest FROM opened JOIN moves USING (account)
    )
    SELECT count(*) = (SELECT count(*) FROM moves), min(lowest) >= 0 INTO in_sequence, funded FROM applied;
    IF NOT in_sequence THEN
        RAISE 'repeat or gap';
    ELSIF NOT funded THEN
        RAISE 'overdraft';
    END IF;
    RETURN NULL;
END $$;
CREATE TRIGGER postings_follow_on AFTER INSERT ON postings REFERENCING NEW TABLE AS added
    FOR EACH STATEMENT EXECUTE FUNCTION apply_postings();

CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'append only'; END $$;
CREATE TRIGGER checkpoints_stay BEFORE UPDATE OR DELETE OR TRUNCATE ON checkpoints EXECUTE FUNCTION refuse();
CREATE TRIGGER postings_stay BEFORE UPDATE OR DELETE OR TRUNCATE ON postings EXECUTE FUNCTION refuse();
