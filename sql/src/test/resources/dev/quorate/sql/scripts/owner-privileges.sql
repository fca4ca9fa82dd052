-- An owner's privileges can be revoked, which is how a table is made append-only.
CREATE ROLE keeper
CREATE ROLE heir
CREATE ROLE deputy IN ROLE keeper
GRANT CREATE ON SCHEMA public TO keeper, heir
SET ROLE keeper
CREATE TABLE source (id int PRIMARY KEY)
CREATE TABLE audit (id serial PRIMARY KEY, source_id int REFERENCES source ON DELETE CASCADE ON UPDATE SET NULL)
CREATE VIEW summary AS SELECT count(*) FROM audit
REVOKE UPDATE, DELETE, TRUNCATE ON audit FROM keeper
SELECT relacl FROM pg_class WHERE relname = 'audit'
  {keeper=arxt/keeper}
SELECT has_table_privilege('audit', 'DELETE'), has_table_privilege('audit', 'INSERT'), has_table_privilege('deputy', 'audit', 'DELETE')
  f|t|f
INSERT INTO source VALUES (1)
  INSERT 0 1
INSERT INTO audit (source_id) VALUES (1)
  INSERT 0 1
DELETE FROM audit
  ERROR 42501
UPDATE audit SET id = 2
  ERROR 42501
TRUNCATE audit
  ERROR 42501
TRUNCATE source CASCADE
  ERROR 42501
SELECT * FROM audit FOR UPDATE
  ERROR 42501
INSERT INTO audit VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 3
  ERROR 42501
DELETE FROM source
  ERROR 42501
UPDATE source SET id = 2
  ERROR 42501
ALTER TABLE audit ADD note text
REVOKE SELECT ON audit FROM keeper
SELECT * FROM summary
  ERROR 42501
GRANT SELECT ON audit TO keeper
SELECT * FROM summary
  1
-- A grant to another grantee still applies to the owner.
GRANT UPDATE ON audit TO PUBLIC
UPDATE audit SET note = 'x'
  UPDATE 1
REVOKE UPDATE ON audit FROM PUBLIC
REVOKE ALL ON SEQUENCE audit_id_seq FROM keeper
SELECT nextval('audit_id_seq')
  ERROR 42501
SELECT relacl FROM pg_class WHERE relname = 'audit_id_seq'
  {}
-- The new owner takes the old owner's privileges, and keeps its own.
GRANT TRUNCATE ON audit TO heir
RESET ROLE
ALTER TABLE audit OWNER TO heir
SELECT relacl FROM pg_class WHERE relname = 'audit'
  {heir=arDxt/heir}
SELECT has_table_privilege('keeper', 'audit', 'SELECT'), has_table_privilege('heir', 'audit', 'DELETE')
  f|f
GRANT ALL ON audit TO heir
SELECT relacl FROM pg_class WHERE relname = 'audit'
  {heir=arwdDxt/heir}
CREATE SCHEMA vault AUTHORIZATION heir
REVOKE CREATE ON SCHEMA vault FROM heir
SELECT nspacl FROM pg_namespace WHERE nspname = 'vault'
  {heir=U/heir}
SET ROLE heir
CREATE TABLE vault.item (id int)
  ERROR 42501
GRANT CREATE ON SCHEMA vault TO heir
-- Only the global default privileges can take something from the owner.
ALTER DEFAULT PRIVILEGES REVOKE DELETE, UPDATE ON TABLES FROM heir
ALTER DEFAULT PRIVILEGES IN SCHEMA vault GRANT UPDATE ON TABLES TO heir
ALTER DEFAULT PRIVILEGES IN SCHEMA vault REVOKE INSERT ON TABLES FROM heir
SELECT defaclacl FROM pg_default_acl ORDER BY defaclnamespace
  {heir=arDxt/heir}
  {heir=w/heir}
CREATE TABLE vault.item (id int)
CREATE TABLE entry (id int)
SELECT relname, relacl FROM pg_class WHERE relname IN ('item', 'entry') ORDER BY 1
  entry|{heir=arDxt/heir}
  item|{heir=arwDxt/heir}
DELETE FROM entry
  ERROR 42501
