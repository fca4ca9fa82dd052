-- A key that compares equal to the old one but is stored differently has changed.
CREATE TABLE rate (percent numeric PRIMARY KEY)
CREATE TABLE loan (percent numeric REFERENCES rate ON UPDATE CASCADE)
CREATE TABLE offer (percent numeric REFERENCES rate ON UPDATE SET NULL)
CREATE TABLE quote (percent numeric REFERENCES rate)
CREATE TABLE contract (percent numeric REFERENCES rate ON UPDATE RESTRICT)
INSERT INTO rate VALUES (2.5)
  INSERT 0 1
INSERT INTO loan VALUES (2.5)
  INSERT 0 1
INSERT INTO offer VALUES (2.5)
  INSERT 0 1
INSERT INTO quote VALUES (2.5)
  INSERT 0 1
UPDATE rate SET percent = 2.500
  UPDATE 1
SELECT * FROM loan, offer, quote
  2.500|NULL|2.5
INSERT INTO contract VALUES (2.5)
  INSERT 0 1
UPDATE rate SET percent = 2.500
  UPDATE 1
UPDATE rate SET percent = 2.50
  ERROR 23503
-- No action may assign to a generated column.
CREATE TABLE shelf (id int PRIMARY KEY)
CREATE TABLE box (slot int, shelf_id int GENERATED ALWAYS AS (slot / 10) STORED REFERENCES shelf ON UPDATE CASCADE)
  ERROR 42601
CREATE TABLE box (slot int, shelf_id int GENERATED ALWAYS AS (slot / 10) STORED REFERENCES shelf ON DELETE CASCADE)
ALTER TABLE box ADD FOREIGN KEY (shelf_id) REFERENCES shelf ON UPDATE SET NULL
  ERROR 42601
ALTER TABLE box ADD FOREIGN KEY (shelf_id) REFERENCES shelf ON DELETE SET DEFAULT
  ERROR 42601
ALTER TABLE box ALTER shelf_id TYPE int USING 5
  ERROR 42611
-- A rollback undoes ALTER SEQUENCE, with the values that were drawn after it.
CREATE SEQUENCE tickets
SELECT max(nextval('tickets')) FROM generate_series(1, 5)
  5
BEGIN
ALTER SEQUENCE tickets INCREMENT -1
SELECT nextval('tickets'), nextval('tickets')
  4|3
ROLLBACK
SELECT nextval('tickets')
  6
ALTER SEQUENCE tickets INCREMENT 10
SELECT last_value, is_called, nextval('tickets') FROM tickets
  6|t|16
-- A handled error discards the deferred checks of its block, and keeps its sequence values.
CREATE TABLE orphan (shelf_id int)
INSERT INTO orphan VALUES (1)
  INSERT 0 1
ALTER TABLE orphan ADD FOREIGN KEY (shelf_id) REFERENCES shelf INITIALLY DEFERRED NOT VALID
DO $$ BEGIN INSERT INTO orphan VALUES (1); PERFORM nextval('tickets'); RAISE 'undo'; EXCEPTION WHEN OTHERS THEN NULL; END $$
SELECT lastval()
  26
-- A data-modifying CTE runs as far as it is read, and completes after the statement, the last one first.
CREATE TABLE address (id int PRIMARY KEY, is_default boolean)
INSERT INTO address VALUES (1, true), (2, false)
  INSERT 0 2
WITH cleared AS (UPDATE address SET is_default = false) UPDATE address SET is_default = true WHERE id = 2
  UPDATE 1
SELECT * FROM address ORDER BY id
  1|f
  2|t
WITH removed AS (DELETE FROM address) INSERT INTO address VALUES (1)
  ERROR 23505
WITH removed AS (DELETE FROM address WHERE id = 1 RETURNING id) INSERT INTO address SELECT id FROM removed
  INSERT 0 1
WITH first AS (INSERT INTO address VALUES (nextval('tickets'), true)), second AS (INSERT INTO address VALUES (nextval('tickets'), false)) SELECT nextval('tickets')
  36
WITH added AS (INSERT INTO address SELECT nextval('tickets') FROM generate_series(1, 3) RETURNING id) SELECT id, nextval('tickets') FROM added LIMIT 1
  66|76
WITH added AS (INSERT INTO address VALUES (3) RETURNING id) SELECT id FROM added WHERE false
SELECT * FROM address ORDER BY id
  1|NULL
  2|t
  3|NULL
  46|f
  56|t
  66|NULL
  86|NULL
  96|NULL
-- An EXISTS that PostgreSQL joins or hashes reads its uncorrelated FROM items once.
CREATE TABLE job AS SELECT generate_series(1, 60) AS id
  SELECT 60
DELETE FROM job WHERE EXISTS (SELECT FROM (SELECT id FROM job ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED) batch WHERE batch.id = job.id)
  DELETE 2
DELETE FROM job WHERE id < 0 OR EXISTS (SELECT FROM (SELECT id FROM job ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED) batch WHERE batch.id = job.id LIMIT 1)
  DELETE 2
DELETE FROM job WHERE EXISTS (SELECT FROM (SELECT id FROM job ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED) batch WHERE batch.id >= job.id)
  DELETE 2
SELECT count(*) FROM job WHERE NOT EXISTS (SELECT FROM (SELECT id FROM job ORDER BY random() LIMIT 2) batch WHERE batch.id = job.id)
  52
CREATE SEQUENCE job_runs
SELECT count(*) FILTER (WHERE EXISTS (SELECT FROM (SELECT nextval('job_runs')) s WHERE nextval > job.id - 100)), currval('job_runs') FROM job
  54|54
