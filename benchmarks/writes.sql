-- Times bulk writes and schema changes on any PostgreSQL-protocol server:
--   psql -X -v rows=500000 -f benchmarks/writes.sql CONNINFO
-- It creates and drops the schema write_benchmark, and uses write-benchmark.csv in the current directory.
\set ON_ERROR_STOP on
\set QUIET on
-- The read waits until the previous step has been applied, which the next must not be charged for.
\set next '\\timing off \\\\ SELECT count(*) FROM owner \\gset \\\\ \\timing on'
SET client_min_messages = warning;
DROP SCHEMA IF EXISTS write_benchmark CASCADE;
CREATE SCHEMA write_benchmark;
SET search_path = write_benchmark;
CREATE TABLE item (id bigint PRIMARY KEY, owner_id int NOT NULL, amount numeric(12, 2), note text);
CREATE TABLE copied (id bigint PRIMARY KEY, owner_id int NOT NULL, amount numeric(12, 2), note text);
CREATE TABLE owner (id int PRIMARY KEY);
INSERT INTO owner SELECT generate_series(0, 9999);
:next
\echo INSERT SELECT
INSERT INTO item SELECT n, n * 7919 % 10000, n % 100000 / 100.0, md5(n::text) FROM generate_series(1::bigint, :rows) n;
:next
\echo COPY TO
\copy item TO 'write-benchmark.csv' CSV
:next
\echo COPY FROM
\copy copied FROM 'write-benchmark.csv' CSV
\timing off
SELECT count(*) FROM owner \gset
BEGIN;
CREATE TABLE heap (id bigint, owner_id int NOT NULL, amount numeric(12, 2), note text);
:next
\echo COPY FROM into a new table
\copy heap FROM 'write-benchmark.csv' CSV
\timing off
COMMIT;
:next
\echo ADD PRIMARY KEY
ALTER TABLE heap ADD PRIMARY KEY (id);
:next
\echo CREATE INDEX
CREATE INDEX ON item (owner_id);
:next
\echo CREATE UNIQUE INDEX
CREATE UNIQUE INDEX ON heap (note);
:next
\echo CREATE INDEX CONCURRENTLY
CREATE INDEX CONCURRENTLY ON copied (owner_id);
:next
\echo ADD FOREIGN KEY
ALTER TABLE item ADD FOREIGN KEY (owner_id) REFERENCES owner ON DELETE CASCADE;
:next
\echo ADD COLUMN
ALTER TABLE item ADD revision int NOT NULL DEFAULT 0;
:next
\echo UPDATE of 5,000 rows
UPDATE item SET revision = revision + 1 WHERE id <= 5000;
:next
\echo UPDATE of all rows
UPDATE item SET amount = amount + 1;
:next
\echo ON CONFLICT DO UPDATE of 50,000 rows
INSERT INTO item SELECT n, 1 FROM generate_series(:rows - 24999, :rows + 25000) n ON CONFLICT (id) DO UPDATE SET revision = 2;
:next
\echo Cascading DELETE of a tenth
DELETE FROM owner WHERE id >= 9000;
:next
\echo DELETE of all rows
DELETE FROM copied;
:next
\echo TRUNCATE
TRUNCATE heap;
\timing off
DROP SCHEMA write_benchmark CASCADE;
\! rm write-benchmark.csv
