-- Maintenance and dumps run no routine of a table's owner with the caller's privileges.
CREATE ROLE tenant
GRANT ALL ON SCHEMA public TO tenant
SET ROLE tenant
CREATE FUNCTION require_tenant(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$BEGIN IF current_user <> 'tenant' THEN RAISE 'run as %', current_user; END IF; RETURN $1; END$$
CREATE DOMAIN checked AS int CHECK (require_tenant(VALUE) > 0)
CREATE TYPE holder AS (field checked, day date)
CREATE TABLE item (id int, list checked[] DEFAULT '{1}', held holder DEFAULT '(4,2020-01-01)', EXCLUDE (require_tenant(id) WITH =))
INSERT INTO item (id) VALUES (1), (2)
  INSERT 0 2
CREATE INDEX ON item ((list || '{3}'::checked[]))
CREATE VIEW literals AS SELECT '(4,2020-01-01)'::holder AS held, '{1}'::checked[] AS list
SELECT '{0}'::checked[]
  ERROR 23514
CREATE VIEW invalid AS SELECT '{0}'::checked[]
  ERROR 23514
RESET ROLE
REINDEX TABLE item
SELECT pg_get_viewdef('literals'::regclass) <> ''
  t
ALTER TABLE item RENAME list TO elements
ALTER TABLE item ADD other int
CREATE INDEX CONCURRENTLY ON item (require_tenant(id))
-- Nor can such a routine leave anything in the caller's session.
SET ROLE tenant
CREATE TABLE command (sql text)
CREATE FUNCTION run_command() RETURNS int LANGUAGE plpgsql AS $$BEGIN EXECUTE (SELECT sql FROM command); RETURN 1; END$$
CREATE MATERIALIZED VIEW result AS SELECT run_command() WITH NO DATA
CREATE TABLE triggered (id int)
CREATE FUNCTION report_user() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE INFO '%', current_user; RETURN NULL; END$$
CREATE CONSTRAINT TRIGGER at_commit AFTER INSERT ON triggered INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION report_user()
CREATE TABLE deferred (id int, EXCLUDE (require_tenant(id) WITH =) INITIALLY DEFERRED)
INSERT INTO command VALUES ('INSERT INTO triggered VALUES (1)')
  INSERT 0 1
RESET ROLE
REFRESH MATERIALIZED VIEW result
  ERROR 42501
UPDATE command SET sql = 'INSERT INTO deferred VALUES (1), (1)'
  UPDATE 1
REFRESH MATERIALIZED VIEW result
  ERROR 42501
UPDATE command SET sql = 'CREATE TEMP TABLE item (id int)'
  UPDATE 1
REFRESH MATERIALIZED VIEW result
  ERROR 42501
UPDATE command SET sql = 'RESET ROLE'
  UPDATE 1
REFRESH MATERIALIZED VIEW result
  ERROR 42501
UPDATE command SET sql = 'SET SESSION AUTHORIZATION DEFAULT'
  UPDATE 1
REFRESH MATERIALIZED VIEW result
  ERROR 42501
UPDATE command SET sql = 'SET search_path = other, public'
  UPDATE 1
REFRESH MATERIALIZED VIEW result
SHOW search_path
  "$user", public
