-- DO blocks, as migrations write them
DO 'BEGIN CREATE TYPE mood AS ENUM(''a'', ''b''); EXCEPTION WHEN duplicate_object THEN null; END'
DO 'BEGIN CREATE TYPE mood AS ENUM(''c''); EXCEPTION WHEN duplicate_object THEN null; END'
SELECT enum_range(NULL::mood)
  {a,b}
DO $$ BEGIN IF NOT EXISTS (SELECT 1 FROM pg_type WHERE typname = 'mood') THEN CREATE TYPE mood AS ENUM ('d'); END IF; END $$ LANGUAGE plpgsql
DO LANGUAGE plpgsql $body$ DECLARE BEGIN CREATE TABLE item (id int PRIMARY KEY, n int); INSERT INTO item VALUES (1, 0), (2, 0); UPDATE item SET n = n + 1; UPDATE item SET n = n + 1; ALTER TABLE item ADD note text; INSERT INTO item VALUES (1) ON CONFLICT (id) DO UPDATE SET note = 'a;b'; DELETE FROM item WHERE id = 2; END; $body$
SELECT * FROM item
  1|2|a;b
-- A handler undoes its own block alone.
DO $$ BEGIN INSERT INTO item VALUES (3); BEGIN INSERT INTO item VALUES (4); CREATE TABLE undone (id int); CREATE TEMP TABLE scratch (id int); SET application_name = 'undone'; INSERT INTO item VALUES (5), (1); EXCEPTION WHEN duplicate_table THEN NULL; WHEN check_violation OR unique_violation THEN INSERT INTO item VALUES (5, 50); END; END $$
SELECT id, n FROM item ORDER BY id
  1|2
  3|NULL
  5|50
SELECT to_regclass('undone'), to_regclass('scratch'), current_setting('application_name') = 'undone'
  NULL|NULL|f
DO $$ BEGIN DELETE FROM item; PERFORM 1 / count(*) FROM item; EXCEPTION WHEN unique_violation THEN NULL; END $$
  ERROR 22012
DO $$ BEGIN DROP TABLE item; PERFORM 1 / 0; EXCEPTION WHEN data_exception THEN NULL; END $$
DO $$ BEGIN TRUNCATE item; ALTER TABLE item ADD n int; EXCEPTION WHEN SQLSTATE '42701' THEN RAISE NOTICE 'column % exists', 'n'; END $$
DO $$ BEGIN RAISE 'first'; EXCEPTION WHEN others THEN RAISE EXCEPTION 'second'; END $$
  ERROR P0001
SELECT count(*) FROM item
  3
-- Branches
DO $$ BEGIN IF NULL THEN DELETE FROM missing; ELSIF (SELECT count(*) FROM item) = 3 THEN UPDATE item SET n = 7; ELSE CREATE EXTENSION missing; END IF; IF false THEN NULL; ELSE UPDATE item SET n = n * 2; END IF; END $$
SELECT sum(n) FROM item
  42
DO $$ BEGIN IF 'x' THEN NULL; END IF; END $$
  ERROR 22P02
DO $$ BEGIN IF generate_series(0, 1) = 1 THEN NULL; END IF; END $$
  ERROR 21000
-- Dynamic SQL
DO $$ BEGIN EXECUTE format('ALTER TABLE %I DROP CONSTRAINT %I', 'item', (SELECT conname FROM pg_constraint WHERE conrelid = 'item'::regclass)); EXECUTE 'INSERT INTO item VALUES (1); SELECT 1'; END $$
SELECT count(*) FROM item WHERE id = 1
  2
DO $$ BEGIN EXECUTE NULL; END $$
  ERROR 22004
-- A deferred constraint is checked at commit.
CREATE TABLE ranking (id int, position int UNIQUE DEFERRABLE INITIALLY DEFERRED)
DO $$ BEGIN INSERT INTO ranking VALUES (1, 1), (2, 1); UPDATE ranking SET position = id; END $$
DO $$ BEGIN INSERT INTO ranking VALUES (3, 1); EXCEPTION WHEN others THEN NULL; END $$
  ERROR 23505
BEGIN
DO $$ BEGIN DELETE FROM ranking; END $$
ROLLBACK
SELECT * FROM ranking ORDER BY id
  1|1
  2|2
-- Invalid blocks
DO $$ BEGIN SELECT 1; END $$
  ERROR 42601
DO $$ BEGIN SELECT 1 INTO target; END $$
  ERROR 42601
DO $$ BEGIN NULL END $$
  ERROR 42601
DO $$ BEGIN IF true THEN NULL; END $$
  ERROR 42601
DO $$ BEGIN NULL; $$
  ERROR 42601
DO $$ BEGIN RAISE NOTICE '% %', 1; END $$
  ERROR 42601
DO $$ BEGIN CREATE INDEX CONCURRENTLY ON item (n); END $$
  ERROR 25001
-- Privileges
CREATE ROLE block_user
SET ROLE block_user
DO $$ BEGIN PERFORM FROM item; END $$
  ERROR 42501
DO $$ BEGIN EXECUTE 'DROP TABLE item'; END $$
  ERROR 42501
RESET ROLE
