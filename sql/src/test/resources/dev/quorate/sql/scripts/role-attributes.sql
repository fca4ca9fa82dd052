-- A role keeps CREATEDB, REPLICATION and BYPASSRLS. Only a superuser grants the last two.
CREATE ROLE reader LOGIN REPLICATION BYPASSRLS
CREATE ROLE manager CREATEROLE
ALTER ROLE reader RENAME TO exporter
GRANT pg_read_all_data TO exporter
ALTER ROLE exporter CREATEDB
SELECT rolcreatedb, rolreplication, rolbypassrls FROM pg_roles WHERE rolname = 'exporter'
  t|t|t
ALTER ROLE exporter NOREPLICATION
SELECT rolcreatedb, rolreplication, rolbypassrls FROM pg_roles WHERE rolname = 'exporter'
  t|f|t
CREATE TABLE secured AS SELECT 1 AS id
  SELECT 1
ALTER TABLE secured ENABLE ROW LEVEL SECURITY
SET ROLE exporter
TABLE secured
  1
SET ROLE manager
ALTER ROLE manager BYPASSRLS
  ERROR 42501
CREATE ROLE other REPLICATION
  ERROR 42501
CREATE ROLE other CREATEDB NOREPLICATION NOBYPASSRLS
-- The bootstrap role starts with all three.
RESET ROLE
SELECT rolcreatedb, rolreplication, rolbypassrls FROM pg_roles WHERE oid = 10
  t|t|t
ALTER ROLE quorate NOCREATEDB BYPASSRLS
SELECT rolcreatedb, rolreplication, rolbypassrls FROM pg_roles WHERE oid = 10
  f|t|t
ALTER ROLE quorate CREATEDB
SELECT usecreatedb FROM pg_user WHERE usesysid = 10
  t
