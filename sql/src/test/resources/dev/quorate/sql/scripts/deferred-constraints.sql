-- Deferrable unique constraints, and the other actions of migration tools
CREATE TABLE slot (id int PRIMARY KEY, position int CONSTRAINT one_position UNIQUE DEFERRABLE, label text)
INSERT INTO slot VALUES (1, 1, 'a'), (2, 2, 'b'), (3, NULL, NULL), (4, NULL, NULL)
  INSERT 0 4
UPDATE slot SET position = position + 1
  UPDATE 4
UPDATE slot SET position = 3 WHERE id = 1
  ERROR 23505
INSERT INTO slot VALUES (5, 9), (6, 9)
  ERROR 23505
UPDATE slot SET id = id + 10
  UPDATE 4
BEGIN
SET CONSTRAINTS one_position DEFERRED
UPDATE slot SET position = 3 WHERE id = 11
  UPDATE 1
SELECT id FROM slot WHERE position = 3 ORDER BY id
  11
  12
UPDATE slot SET position = 2 WHERE id = 12
  UPDATE 1
COMMIT
ALTER TABLE slot ADD UNIQUE NULLS NOT DISTINCT (label) DEFERRABLE
  ERROR 23505
ALTER TABLE slot ADD UNIQUE (label) INITIALLY DEFERRED
BEGIN
INSERT INTO slot VALUES (20, 20, 'a')
  INSERT 0 1
COMMIT
  ERROR 23505
BEGIN
SAVEPOINT before_duplicate
INSERT INTO slot VALUES (20, 20, 'a')
  INSERT 0 1
SET CONSTRAINTS ALL IMMEDIATE
  ERROR 23505
ROLLBACK TO before_duplicate
INSERT INTO slot VALUES (21, 21, 'b')
  INSERT 0 1
DELETE FROM slot WHERE id = 12
  DELETE 1
COMMIT
SELECT * FROM slot ORDER BY id
  11|3|a
  13|NULL|NULL
  14|NULL|NULL
  21|21|b
INSERT INTO slot VALUES (30, 3) ON CONFLICT (position) DO NOTHING
  ERROR 55000
INSERT INTO slot VALUES (30, 3) ON CONFLICT ON CONSTRAINT one_position DO NOTHING
  ERROR 55000
INSERT INTO slot VALUES (30, 3) ON CONFLICT DO NOTHING
  ERROR 55000
INSERT INTO slot VALUES (11, 30), (31, 31) ON CONFLICT (id) DO UPDATE SET label = 'c' RETURNING id, xmax = 0, slot.xmax::text <> '0'
  11|f|t
  31|t|f
  INSERT 0 2
CREATE TABLE bad (position int REFERENCES slot (position))
  ERROR 55000
ALTER TABLE slot ALTER position TYPE numeric USING position % 2
  ERROR 23505
CREATE TABLE copied (LIKE slot INCLUDING INDEXES)
SELECT conname, condeferrable, condeferred, indisunique, indimmediate, pg_get_constraintdef(c.oid) FROM pg_constraint c JOIN pg_index ON indexrelid = conindid WHERE conrelid = 'copied'::regclass AND conname <> 'copied_position_key' ORDER BY 1
  copied_label_key|t|t|t|f|UNIQUE (label) DEFERRABLE INITIALLY DEFERRED
  copied_pkey|f|f|t|t|PRIMARY KEY (id)
CREATE TABLE booking (slot_id int CONSTRAINT to_slot REFERENCES slot, twice int GENERATED ALWAYS AS (slot_id * 2) STORED, note varchar(5))
ALTER TABLE booking ALTER CONSTRAINT to_slot DEFERRABLE INITIALLY DEFERRED
ALTER TABLE slot ALTER CONSTRAINT one_position NOT DEFERRABLE
  ERROR 42809
BEGIN
INSERT INTO booking VALUES (40)
  INSERT 0 1
INSERT INTO slot VALUES (40)
  INSERT 0 1
COMMIT
ALTER TABLE booking ALTER twice DROP EXPRESSION, ALTER note TYPE text COLLATE "C"
ALTER TABLE booking ALTER twice DROP EXPRESSION
  ERROR 55000
ALTER TABLE booking ALTER twice DROP EXPRESSION IF EXISTS
INSERT INTO booking VALUES (11, 0)
  INSERT 0 1
SELECT * FROM booking ORDER BY 1
  11|0|NULL
  40|80|NULL
ALTER TABLE slot ALTER label SET STATISTICS 500, ALTER label SET STORAGE EXTERNAL, ALTER label SET (n_distinct = 5), ALTER label RESET (n_distinct), ALTER label SET COMPRESSION pglz
ALTER TABLE slot ALTER missing SET STATISTICS 500
  ERROR 42703
ALTER TABLE slot REPLICA IDENTITY FULL, CLUSTER ON slot_pkey, SET LOGGED
ALTER TABLE slot REPLICA IDENTITY USING INDEX slot_pkey, SET WITHOUT CLUSTER
CREATE UNIQUE INDEX CONCURRENTLY one_parity ON slot ((id % 2))
  ERROR 23505
REINDEX INDEX one_parity
  ERROR 23505
DELETE FROM slot WHERE id NOT IN (11, 40)
  DELETE 4
REINDEX INDEX one_parity
SELECT indisvalid FROM pg_index WHERE indexrelid = 'one_parity'::regclass
  t
REINDEX TABLE slot
SELECT id FROM slot WHERE position = 3
  11
INSERT INTO slot VALUES (41)
  ERROR 23505
REINDEX TABLE one_parity
  ERROR 42809
