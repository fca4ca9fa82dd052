-- Statements of provisioning and clean-up scripts
CREATE ROLE old_owner
CREATE ROLE new_owner
CREATE ROLE former_reader
CREATE SCHEMA owned AUTHORIZATION old_owner
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA owned TO former_reader
REVOKE ALL ON ALL ROUTINES IN SCHEMA owned FROM PUBLIC
GRANT SELECT ON ALL FUNCTIONS IN SCHEMA owned TO former_reader
  ERROR 0LP01
GRANT ALL ON ALL PROCEDURES IN SCHEMA missing TO former_reader
  ERROR 3F000
GRANT ALL ON ALL FUNCTIONS IN SCHEMA owned TO missing
  ERROR 42704
ALTER DEFAULT PRIVILEGES IN SCHEMA owned GRANT EXECUTE ON FUNCTIONS TO former_reader
SET ROLE old_owner
ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO former_reader
GRANT USAGE ON SCHEMA owned TO former_reader
CREATE TYPE owned.state AS ENUM ('a')
CREATE TABLE owned.item (id serial PRIMARY KEY, code int GENERATED ALWAYS AS IDENTITY, state owned.state)
CREATE VIEW owned.item_view AS SELECT * FROM owned.item
REASSIGN OWNED BY old_owner TO new_owner
  ERROR 42501
DROP OWNED BY former_reader
  ERROR 42501
RESET ROLE
DROP ROLE former_reader
  ERROR 2BP01
DROP OWNED BY former_reader
DROP ROLE former_reader
ALTER DEFAULT PRIVILEGES FOR ROLE old_owner IN SCHEMA owned GRANT SELECT ON TABLES TO PUBLIC
REASSIGN OWNED BY old_owner TO new_owner
SELECT relname, relowner::regrole FROM pg_class WHERE relnamespace = 'owned'::regnamespace ORDER BY 1
  item|new_owner
  item_code_seq|new_owner
  item_id_seq|new_owner
  item_pkey|new_owner
  item_view|new_owner
DROP ROLE old_owner
  ERROR 2BP01
DROP OWNED BY old_owner
-- A conflict target reads its columns.
GRANT USAGE ON SCHEMA owned TO old_owner
GRANT INSERT ON owned.item TO old_owner
SET ROLE old_owner
INSERT INTO owned.item (id) VALUES (1) ON CONFLICT DO NOTHING
  INSERT 0 1
INSERT INTO owned.item (id) VALUES (1) ON CONFLICT (id) DO NOTHING
  ERROR 42501
INSERT INTO owned.item (id) VALUES (1) ON CONFLICT ON CONSTRAINT item_pkey DO NOTHING
  ERROR 42501
RESET ROLE
DROP OWNED BY old_owner
DROP ROLE old_owner
-- Objects of kinds that cannot be created
DROP TRIGGER IF EXISTS touch ON owned.item
DROP POLICY IF EXISTS tenant ON owned.item CASCADE
DROP FUNCTION IF EXISTS touch(), owned.total(amount numeric(5, 2), text[]), plain CASCADE
DROP FUNCTION IF EXISTS touch(
  ERROR 42601
DROP PROCEDURE IF EXISTS archive
DROP EXTENSION IF EXISTS "uuid-ossp"
DROP MATERIALIZED VIEW IF EXISTS summary
DROP MATERIALIZED VIEW IF EXISTS owned.item_view
  ERROR 42809
DROP DOMAIN IF EXISTS address
DROP DOMAIN IF EXISTS owned.state
  ERROR 42809
CREATE VIEW dependent AS SELECT id FROM owned.item
ALTER DEFAULT PRIVILEGES FOR ROLE new_owner IN SCHEMA owned GRANT SELECT ON TABLES TO PUBLIC
DROP OWNED BY new_owner
  ERROR 2BP01
DROP OWNED BY new_owner CASCADE
SELECT to_regnamespace('owned'), to_regclass('dependent')
  NULL|NULL
DROP ROLE new_owner
DROP OWNED BY CURRENT_USER
  ERROR 2BP01
DROP OWNED BY missing
  ERROR 42704
