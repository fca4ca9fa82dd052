-- ALTER DEFAULT PRIVILEGES
CREATE ROLE default_owner
CREATE ROLE default_reader
CREATE SCHEMA app AUTHORIZATION default_owner
GRANT USAGE ON SCHEMA app TO default_reader
ALTER DEFAULT PRIVILEGES FOR ROLE default_owner GRANT SELECT ON TABLES TO default_reader
ALTER DEFAULT PRIVILEGES IN SCHEMA app FOR USER default_owner GRANT INSERT, DELETE ON TABLES TO default_reader
ALTER DEFAULT PRIVILEGES FOR ROLE default_owner IN SCHEMA app GRANT USAGE ON SEQUENCES TO PUBLIC
ALTER DEFAULT PRIVILEGES FOR ROLE default_owner IN SCHEMA app REVOKE SELECT, DELETE ON TABLES FROM default_reader
ALTER DEFAULT PRIVILEGES FOR ROLE default_owner GRANT USAGE ON SCHEMAS TO default_reader
SELECT defaclnamespace::regnamespace::text, defaclobjtype, defaclacl FROM pg_default_acl ORDER BY 1, 2
  -|n|{default_owner=UC/default_owner,default_reader=U/default_owner}
  -|r|{default_owner=arwdDxt/default_owner,default_reader=r/default_owner}
  app|S|{=U/default_owner}
  app|r|{default_reader=a/default_owner}
ALTER DEFAULT PRIVILEGES IN SCHEMA app GRANT USAGE ON SCHEMAS TO default_reader
  ERROR 0LP01
ALTER DEFAULT PRIVILEGES GRANT USAGE ON TABLES TO default_reader
  ERROR 0LP01
ALTER DEFAULT PRIVILEGES IN SCHEMA missing GRANT SELECT ON TABLES TO default_reader
  ERROR 3F000
CREATE TABLE app.of_another_owner (id int)
CREATE SCHEMA later AUTHORIZATION default_owner
SET ROLE default_owner
CREATE TABLE app.item (id serial)
CREATE VIEW later.items AS SELECT * FROM app.item
SELECT relname, item::text FROM pg_class LEFT JOIN unnest(relacl) item ON true WHERE relnamespace IN ('app'::regnamespace, 'later'::regnamespace) ORDER BY 1, 2
  item|default_owner=arwdDxt/default_owner
  item|default_reader=ar/default_owner
  item_id_seq|=U/default_owner
  item_id_seq|default_owner=rwU/default_owner
  items|default_owner=arwdDxt/default_owner
  items|default_reader=r/default_owner
  of_another_owner|NULL
SET ROLE default_reader
INSERT INTO app.item DEFAULT VALUES
  INSERT 0 1
SELECT * FROM later.items
  1
DELETE FROM app.item
  ERROR 42501
SELECT * FROM app.of_another_owner
  ERROR 42501
ALTER DEFAULT PRIVILEGES FOR ROLE default_owner GRANT ALL ON TABLES TO default_reader
  ERROR 42501
RESET ROLE
DROP SCHEMA app, later CASCADE
DROP ROLE default_reader
  ERROR 2BP01
ALTER DEFAULT PRIVILEGES FOR ROLE default_owner REVOKE ALL ON TABLES FROM default_reader
ALTER DEFAULT PRIVILEGES FOR ROLE default_owner REVOKE ALL ON SCHEMAS FROM default_reader
SELECT count(*) FROM pg_default_acl
  0
DROP ROLE default_reader, default_owner
