-- One row. It changes with every write to a table that the statuses are derived from. See `status_cache.rs`.
CREATE TABLE register_version (version BLOB NOT NULL) STRICT;
INSERT INTO register_version VALUES (randomblob(16));

CREATE TRIGGER households_insert AFTER INSERT ON households BEGIN UPDATE register_version SET version = randomblob(16); END;
CREATE TRIGGER households_update AFTER UPDATE ON households BEGIN UPDATE register_version SET version = randomblob(16); END;
CREATE TRIGGER households_delete AFTER DELETE ON households BEGIN UPDATE register_version SET version = randomblob(16); END;

CREATE TRIGGER second_households_insert AFTER INSERT ON second_households BEGIN UPDATE register_version SET version = randomblob(16); END;
CREATE TRIGGER second_households_update AFTER UPDATE ON second_households BEGIN UPDATE register_version SET version = randomblob(16); END;
CREATE TRIGGER second_households_delete AFTER DELETE ON second_households BEGIN UPDATE register_version SET version = randomblob(16); END;

CREATE TRIGGER records_insert AFTER INSERT ON records BEGIN UPDATE register_version SET version = randomblob(16); END;
CREATE TRIGGER records_update AFTER UPDATE ON records BEGIN UPDATE register_version SET version = randomblob(16); END;
CREATE TRIGGER records_delete AFTER DELETE ON records BEGIN UPDATE register_version SET version = randomblob(16); END;

CREATE TRIGGER registrars_insert AFTER INSERT ON registrars BEGIN UPDATE register_version SET version = randomblob(16); END;
CREATE TRIGGER registrars_update AFTER UPDATE ON registrars BEGIN UPDATE register_version SET version = randomblob(16); END;
CREATE TRIGGER registrars_delete AFTER DELETE ON registrars BEGIN UPDATE register_version SET version = randomblob(16); END;

CREATE TRIGGER decisions_insert AFTER INSERT ON decisions BEGIN UPDATE register_version SET version = randomblob(16); END;
CREATE TRIGGER decisions_update AFTER UPDATE ON decisions BEGIN UPDATE register_version SET version = randomblob(16); END;
CREATE TRIGGER decisions_delete AFTER DELETE ON decisions BEGIN UPDATE register_version SET version = randomblob(16); END;

CREATE TRIGGER closings_insert AFTER INSERT ON closings BEGIN UPDATE register_version SET version = randomblob(16); END;
CREATE TRIGGER closings_update AFTER UPDATE ON closings BEGIN UPDATE register_version SET version = randomblob(16); END;
CREATE TRIGGER closings_delete AFTER DELETE ON closings BEGIN UPDATE register_version SET version = randomblob(16); END;

CREATE TRIGGER heirs_insert AFTER INSERT ON heirs BEGIN UPDATE register_version SET version = randomblob(16); END;
CREATE TRIGGER heirs_update AFTER UPDATE ON heirs BEGIN UPDATE register_version SET version = randomblob(16); END;
CREATE TRIGGER heirs_delete AFTER DELETE ON heirs BEGIN UPDATE register_version SET version = randomblob(16); END;

CREATE TRIGGER erased_twins_insert AFTER INSERT ON erased_twins BEGIN UPDATE register_version SET version = randomblob(16); END;
CREATE TRIGGER erased_twins_update AFTER UPDATE ON erased_twins BEGIN UPDATE register_version SET version = randomblob(16); END;
CREATE TRIGGER erased_twins_delete AFTER DELETE ON erased_twins BEGIN UPDATE register_version SET version = randomblob(16); END;
