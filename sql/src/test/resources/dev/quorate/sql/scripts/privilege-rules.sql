CREATE USER script_tenant
CREATE ROLE script_team ROLE script_tenant
CREATE SCHEMA shared
GRANT USAGE, CREATE ON SCHEMA shared TO script_tenant
CREATE SCHEMA home AUTHORIZATION script_tenant
CREATE TABLE home.foreign_table (id int)
CREATE INDEX foreign_index ON home.foreign_table (id)
CREATE TYPE home.foreign_type AS ENUM ('a')
CREATE TABLE insertable (id int)
GRANT INSERT ON insertable TO script_tenant
CREATE TABLE deletable (id int)
GRANT DELETE ON deletable TO script_tenant
CREATE SCHEMA hidden
CREATE TYPE hidden.state AS ENUM ('open')
CREATE VIEW state_view AS SELECT 'open'::hidden.state AS state
ALTER VIEW state_view OWNER TO script_tenant
CREATE SEQUENCE counter
SELECT nextval('counter')
  1
SET ROLE script_tenant
-- A new owner must be able to create the object.
CREATE TABLE shared.owned (id int)
CREATE TYPE shared.kind AS ENUM ('a')
ALTER TABLE shared.owned OWNER TO script_team
  ERROR 42501
ALTER TYPE shared.kind OWNER TO script_team
  ERROR 42501
ALTER SCHEMA home OWNER TO script_team
  ERROR 42501
ALTER SCHEMA home OWNER TO script_tenant
CREATE TABLE home.owned (id int)
GRANT CREATE ON SCHEMA home TO script_team
ALTER TABLE home.owned OWNER TO script_team
-- A rename needs CREATE on the schema.
ALTER VIEW state_view RENAME TO renamed_view
  ERROR 42501
-- The owner of a schema drops its objects, but does not alter them.
ALTER TABLE home.foreign_table ADD extra int
  ERROR 42501
DROP INDEX home.foreign_index
DROP TABLE home.foreign_table
DROP TYPE home.foreign_type
DROP TABLE insertable
  ERROR 42501
-- Each lock mode has its privileges.
DO $$ BEGIN LOCK insertable IN ROW EXCLUSIVE MODE; END $$
DO $$ BEGIN LOCK insertable IN SHARE MODE; END $$
  ERROR 42501
DO $$ BEGIN LOCK insertable IN ROW SHARE MODE; END $$
  ERROR 42501
DO $$ BEGIN LOCK deletable; END $$
DO $$ BEGIN LOCK deletable IN ACCESS SHARE MODE; END $$
  ERROR 42501
-- The names of a view were resolved when it was created.
SELECT state::text FROM state_view
  open
-- lastval needs its sequence, and a privilege on it.
SELECT lastval()
  ERROR 42501
RESET ROLE
SELECT lastval()
  1
DROP SEQUENCE counter
SELECT lastval()
  ERROR 55000
BEGIN
CREATE SEQUENCE undone
SELECT nextval('undone')
  1
ROLLBACK
SELECT lastval()
  ERROR 55000
-- The current role decides whether foreign keys may be disabled, and the value outlasts it.
SET ROLE script_tenant
SET session_replication_role = replica
  ERROR 42501
SELECT set_config('session_replication_role', 'replica', false)
  ERROR 42501
RESET ROLE
SET session_replication_role = replica
SET ROLE script_tenant
SELECT current_setting('session_replication_role')
  replica
RESET ROLE
RESET session_replication_role
-- The indexes and sequences of a table need CREATE on its schema too.
CREATE TABLE item (id int NOT NULL)
CREATE UNIQUE INDEX item_index ON item (id)
ALTER TABLE item OWNER TO script_tenant
SET ROLE script_tenant
CREATE INDEX ON item (id)
  ERROR 42501
CREATE INDEX CONCURRENTLY ON item (id)
  ERROR 42501
CREATE INDEX IF NOT EXISTS item_index ON item (id)
  ERROR 42501
CREATE INDEX CONCURRENTLY IF NOT EXISTS item_index ON item (id)
  ERROR 42501
CREATE INDEX item_index ON item (missing)
  ERROR 42501
ALTER TABLE item ADD UNIQUE (id)
  ERROR 42501
ALTER TABLE item ADD PRIMARY KEY (id)
  ERROR 42501
ALTER TABLE item ADD number serial
  ERROR 42501
ALTER TABLE item ALTER id ADD GENERATED ALWAYS AS IDENTITY
  ERROR 42501
ALTER TABLE item ADD UNIQUE USING INDEX item_index
ALTER TABLE item ALTER id TYPE numeric
REINDEX TABLE item
CREATE TEMPORARY TABLE scratch (id serial PRIMARY KEY)
RESET ROLE
CREATE ROLE script_author IN ROLE script_team
ALTER TABLE item OWNER TO script_author
SET ROLE script_author
REASSIGN OWNED BY script_author TO script_team
RESET ROLE
ALTER TYPE shared.kind OWNER TO script_author
ALTER SCHEMA hidden OWNER TO script_author
SET ROLE script_author
REASSIGN OWNED BY script_author TO script_team
  ERROR 42501
RESET ROLE
