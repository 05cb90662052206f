-- What the books have of erased households outside the register.

UPDATE transfers SET name = '', bank = '' WHERE address IN (SELECT address FROM erasures) AND name != '';

-- A file of grants may have columns of names. Once its job has ended, nothing reads it.
UPDATE proposals SET body = x''
WHERE state = 'approved' AND summary IS NULL AND id NOT IN (SELECT proposal FROM jobs WHERE state = 'running');

-- A correction that was approved a moment ago has lost its body.
UPDATE jobs SET state = 'done', mandate = NULL
WHERE state = 'running' AND proposal IN (SELECT id FROM proposals WHERE method = 'PUT' AND body = x'');

-- The search index keeps a deleted row's words until it is merged.
INSERT INTO household_words (household_words) VALUES ('optimize');

INSERT INTO pending_wipes VALUES (NULL);
