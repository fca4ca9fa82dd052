-- Temporary tables and sequences
CREATE SEQUENCE counter
CREATE TABLE item (id int PRIMARY KEY DEFAULT nextval('counter'), name text)
CREATE VIEW names AS SELECT name FROM item
INSERT INTO item (name) VALUES ('permanent')
  INSERT 0 1
SELECT pg_my_temp_schema()
  0
CREATE TEMP TABLE item (id serial PRIMARY KEY, name text UNIQUE)
CREATE TEMPORARY SEQUENCE counter START 100
CREATE TEMP TABLE item (id int)
  ERROR 42P07
CREATE TEMP TABLE IF NOT EXISTS item (id int)
INSERT INTO item (name) VALUES ('a'), ('b')
  INSERT 0 2
INSERT INTO item (name) VALUES ('a')
  ERROR 23505
INSERT INTO public.item (name) VALUES ('second') RETURNING id
  2
  INSERT 0 1
SELECT nextval('counter'), (SELECT count(*) FROM pg_temp.item), (SELECT max(name) FROM names)
  100|2|second
SELECT relname, relkind, relpersistence FROM pg_class WHERE relnamespace = pg_my_temp_schema() ORDER BY 1
  counter|S|t
  item|r|t
  item_id_seq|S|t
  item_name_key|i|t
  item_pkey|i|t
SELECT table_type FROM information_schema.tables WHERE table_name = 'item' ORDER BY 1
  BASE TABLE
  LOCAL TEMPORARY
SELECT 'item'::regclass, 'public.item'::regclass, current_schema
  item|public.item|public
SET search_path = public, pg_temp
SELECT name FROM item ORDER BY 1
  permanent
  second
RESET ALL
SELECT name FROM item ORDER BY 1
  a
  b
ALTER TABLE item ADD size int NOT NULL DEFAULT 1 CHECK (size > 0), ALTER id TYPE numeric
CREATE INDEX CONCURRENTLY by_size ON item (size)
COMMENT ON TABLE item IS 'scratch'
COMMENT ON CONSTRAINT item_size_check ON item IS 'positive'
ANALYZE item
ALTER TABLE item RENAME TO scratch
SELECT *, obj_description('scratch'::regclass, 'pg_class') FROM scratch WHERE size = 1 ORDER BY id
  1|a|1|scratch
  2|b|1|scratch
UPDATE item SET name = scratch.name FROM scratch WHERE scratch.id = item.id
  UPDATE 2
TRUNCATE scratch RESTART IDENTITY
INSERT INTO scratch (name) VALUES ('c') RETURNING id
  1
  INSERT 0 1
-- What cannot cross the boundary
CREATE TEMP TABLE public.bad (id int)
  ERROR 42P16
CREATE TEMP TABLE bad (id int REFERENCES item)
  ERROR 42P16
CREATE TABLE bad (id numeric REFERENCES scratch)
  ERROR 42P16
CREATE TABLE bad (id int) ON COMMIT DROP
  ERROR 42P16
ALTER TABLE scratch SET SCHEMA public
  ERROR 0A000
ALTER TABLE item SET SCHEMA pg_temp
  ERROR 0A000
CREATE TABLE pg_temp.child (id numeric REFERENCES scratch ON DELETE CASCADE)
INSERT INTO child VALUES (1), (2)
  ERROR 23503
INSERT INTO child VALUES (1)
  INSERT 0 1
DELETE FROM scratch
  DELETE 1
SELECT count(*) FROM child
  0
DROP TABLE scratch
  ERROR 2BP01
CREATE TABLE both_dropped (id int)
DROP TABLE scratch, both_dropped CASCADE
SELECT relname FROM pg_class WHERE relnamespace = pg_my_temp_schema() ORDER BY 1
  child
  counter
-- Transactions
BEGIN
CREATE TEMP TABLE kept AS SELECT * FROM item
  SELECT 2
SAVEPOINT before_drop
DROP TABLE kept
SELECT 1 AS one INTO TEMP undone
  SELECT 1
ROLLBACK TO before_drop
COMMIT
SELECT count(*) FROM kept
  2
SELECT * FROM undone
  ERROR 42P01
BEGIN
TRUNCATE kept
CREATE TEMP TABLE undone (id int)
ROLLBACK
SELECT count(*) FROM kept
  2
SELECT * FROM undone
  ERROR 42P01
BEGIN
CREATE TEMP TABLE staging (LIKE item INCLUDING ALL, line serial) ON COMMIT DROP
CREATE TEMP TABLE outlasting (id int)
INSERT INTO staging (id, name) VALUES (1, 'merged'), (3, 'added')
  INSERT 0 2
MERGE INTO item USING staging s ON s.id = item.id WHEN MATCHED THEN UPDATE SET name = s.name WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.name)
  MERGE 2
COMMIT
SELECT * FROM item ORDER BY id
  1|merged
  2|b
  3|added
SELECT relname FROM pg_class WHERE relnamespace = pg_my_temp_schema() ORDER BY 1
  child
  counter
  kept
  outlasting
CREATE TEMP TABLE instant ON COMMIT DROP AS SELECT 1
  SELECT 1
SELECT * FROM instant
  ERROR 42P01
CREATE TEMP TABLE emptied (id int PRIMARY KEY, name text UNIQUE) ON COMMIT DELETE ROWS
INSERT INTO emptied VALUES (1, 'a')
  INSERT 0 1
BEGIN
INSERT INTO emptied VALUES (1, 'a'), (2, 'b')
  INSERT 0 2
SELECT count(*) FROM emptied
  2
COMMIT
SELECT count(*) FROM emptied
  0
CREATE TEMP TABLE bad (id int REFERENCES emptied)
  ERROR 0A000
-- Enum columns follow their type
CREATE TYPE mood AS ENUM ('sad', 'glad')
CREATE TEMP TABLE moods (id int, value mood)
INSERT INTO moods VALUES (1, 'glad')
  INSERT 0 1
ALTER TYPE mood RENAME VALUE 'glad' TO 'happy'
SELECT * FROM moods
  1|happy
DROP TYPE mood
  ERROR 2BP01
DROP TYPE mood CASCADE
SELECT * FROM moods
  1
