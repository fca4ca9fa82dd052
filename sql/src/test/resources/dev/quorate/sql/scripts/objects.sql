-- Sequences
CREATE SEQUENCE ticket AS smallint START 3 INCREMENT 2 MAXVALUE 7
SELECT currval('ticket')
  ERROR 55000
SELECT nextval('ticket'), nextval('ticket'), currval('ticket'), lastval()
  3|5|5|5
SELECT nextval('ticket')
  7
SELECT nextval('ticket')
  ERROR 2200H
ALTER SEQUENCE ticket CYCLE
SELECT nextval('ticket')
  1
SELECT setval('ticket', 4, false), nextval('ticket')
  4|4
SELECT setval('ticket', 8)
  ERROR 22003
ALTER SEQUENCE ticket MAXVALUE 1000 INCREMENT 100
SELECT nextval('ticket')
  104
BEGIN
ALTER SEQUENCE ticket RESTART
SELECT nextval('ticket')
  3
ROLLBACK
SELECT nextval('ticket')
  204
CREATE SEQUENCE wrong INCREMENT 0
  ERROR 22023
CREATE SEQUENCE wrong AS smallint MAXVALUE 40000
  ERROR 22023
CREATE SEQUENCE countdown INCREMENT -1
SELECT nextval('countdown')
  -1
CREATE TABLE queue (id int DEFAULT nextval('countdown'))
DROP SEQUENCE countdown
  ERROR 2BP01
ALTER SEQUENCE countdown RENAME TO "Count Down"
INSERT INTO queue DEFAULT VALUES RETURNING id
  -2
  INSERT 0 1
DROP SEQUENCE "Count Down" CASCADE
INSERT INTO queue DEFAULT VALUES RETURNING id
  NULL
  INSERT 0 1
ALTER SEQUENCE ticket OWNED BY queue.id
DROP TABLE queue
SELECT nextval('ticket')
  ERROR 42P01
-- Schemas
CREATE SCHEMA app
CREATE SCHEMA app
  ERROR 42P06
CREATE SCHEMA pg_app
  ERROR 42939
SET search_path = app, public
CREATE TYPE mood AS ENUM ('sad', 'happy')
CREATE TABLE diary (id serial PRIMARY KEY, mood mood DEFAULT 'happy'::mood, history mood[])
CREATE INDEX ON diary (mood)
SELECT current_schema(), current_schemas(true)
  app|{pg_catalog,app,public}
RESET search_path
INSERT INTO diary DEFAULT VALUES
  ERROR 42P01
INSERT INTO app.diary DEFAULT VALUES RETURNING *
  1|happy|NULL
  INSERT 0 1
ALTER SCHEMA app RENAME TO journal
INSERT INTO journal.diary (history) VALUES ('{sad,happy}') RETURNING *
  2|happy|{sad,happy}
  INSERT 0 1
-- Enums
INSERT INTO journal.diary (mood) VALUES ('calm')
  ERROR 22P02
ALTER TYPE journal.mood ADD VALUE 'calm' BEFORE 'happy'
ALTER TYPE journal.mood ADD VALUE 'calm'
  ERROR 42710
ALTER TYPE journal.mood ADD VALUE IF NOT EXISTS 'calm'
INSERT INTO journal.diary (mood) VALUES ('calm'), ('sad')
  INSERT 0 2
ALTER TYPE journal.mood RENAME VALUE 'happy' TO 'glad'
ALTER TYPE journal.mood SET SCHEMA public
ALTER TABLE journal.diary SET SCHEMA public
INSERT INTO diary DEFAULT VALUES
  INSERT 0 1
SELECT * FROM diary WHERE mood > 'sad' ORDER BY mood, id
  3|calm|NULL
  1|glad|NULL
  2|glad|{sad,glad}
  5|glad|NULL
DROP TYPE mood
  ERROR 2BP01
DROP TYPE mood CASCADE
SELECT * FROM diary ORDER BY id LIMIT 1
  1
-- Views
CREATE TABLE journal.base (a int, b text, unused int)
INSERT INTO journal.base VALUES (1, 'one'), (2, 'two')
  INSERT 0 2
CREATE VIEW narrow (number) AS SELECT a, b FROM journal.base WHERE a > 1
CREATE VIEW wide AS SELECT * FROM narrow JOIN diary ON id = number
CREATE VIEW duplicated AS SELECT 1 AS a, 2 AS a
  ERROR 42701
ALTER TABLE journal.base RENAME a TO z
ALTER TABLE journal.base RENAME TO moved
ALTER TABLE diary ADD b text
ALTER TABLE journal.moved DROP unused
SELECT * FROM wide
  2|two|2
ALTER TABLE journal.moved DROP b
  ERROR 2BP01
ALTER TABLE journal.moved ALTER z TYPE bigint
  ERROR 0A000
CREATE OR REPLACE VIEW narrow AS SELECT 1 AS number
  ERROR 42P16
CREATE OR REPLACE VIEW narrow AS SELECT z AS number, b, 0 AS added FROM journal.moved
SELECT * FROM wide ORDER BY id
  1|one|1
  2|two|2
DROP VIEW narrow
  ERROR 2BP01
DROP TABLE narrow
  ERROR 42809
DROP SCHEMA journal
  ERROR 2BP01
DROP SCHEMA journal CASCADE
SELECT * FROM wide
  ERROR 42P01
DROP SCHEMA public CASCADE
CREATE TABLE homeless (a int)
  ERROR 3F000
CREATE SCHEMA public
CREATE TABLE diary (a int)
-- A view's table gains an indexed column, a new primary key and a check on the time
CREATE VIEW dated AS SELECT * FROM diary WHERE a > 0
INSERT INTO diary VALUES (1)
  INSERT 0 1
ALTER TABLE diary ADD later int DEFAULT 5, ADD PRIMARY KEY (later)
CREATE INDEX ON diary ((later + 1), a) WHERE later > 0
CREATE INDEX ON diary (a, later)
SELECT * FROM dated WHERE a = 1 FOR UPDATE
  1
SET app.limit = '9'
  ERROR 42601
ALTER TABLE diary ADD CHECK (later < current_setting('app.limit')::int)
  ERROR 42704
SET app.limit = '1'
  ERROR 42601
UPDATE diary SET a = 2
  UPDATE 1
