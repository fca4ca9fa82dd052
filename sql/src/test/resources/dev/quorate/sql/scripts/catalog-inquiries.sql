-- The sort orders stay distinct when more labels share a gap than a float4 can separate.
CREATE TYPE grade AS ENUM ('low', 'high')
ALTER TYPE grade ADD VALUE 'g1' BEFORE 'high'
ALTER TYPE grade ADD VALUE 'g2' BEFORE 'high'
ALTER TYPE grade ADD VALUE 'g3' BEFORE 'high'
ALTER TYPE grade ADD VALUE 'g4' BEFORE 'high'
ALTER TYPE grade ADD VALUE 'g5' BEFORE 'high'
ALTER TYPE grade ADD VALUE 'g6' BEFORE 'high'
ALTER TYPE grade ADD VALUE 'g7' BEFORE 'high'
ALTER TYPE grade ADD VALUE 'g8' BEFORE 'high'
ALTER TYPE grade ADD VALUE 'g9' BEFORE 'high'
ALTER TYPE grade ADD VALUE 'g10' BEFORE 'high'
ALTER TYPE grade ADD VALUE 'g11' BEFORE 'high'
ALTER TYPE grade ADD VALUE 'g12' BEFORE 'high'
ALTER TYPE grade ADD VALUE 'g13' BEFORE 'high'
ALTER TYPE grade ADD VALUE 'g14' BEFORE 'high'
ALTER TYPE grade ADD VALUE 'g15' BEFORE 'high'
ALTER TYPE grade ADD VALUE 'g16' BEFORE 'high'
ALTER TYPE grade ADD VALUE 'g17' BEFORE 'high'
ALTER TYPE grade ADD VALUE 'g18' BEFORE 'high'
ALTER TYPE grade ADD VALUE 'g19' BEFORE 'high'
ALTER TYPE grade ADD VALUE 'g20' BEFORE 'high'
ALTER TYPE grade ADD VALUE 'g21' BEFORE 'high'
ALTER TYPE grade ADD VALUE 'g22' BEFORE 'high'
ALTER TYPE grade ADD VALUE 'g23' BEFORE 'high'
ALTER TYPE grade ADD VALUE 'g24' BEFORE 'high'
ALTER TYPE grade ADD VALUE 'g25' BEFORE 'high'
ALTER TYPE grade ADD VALUE 'g26' BEFORE 'high'
SELECT count(*), count(DISTINCT enumsortorder), (array_agg(enumlabel ORDER BY enumsortorder DESC))[1:3] FROM pg_enum
  28|28|{high,g26,g25}
CREATE ROLE clerk
CREATE ROLE trainee IN ROLE clerk
CREATE TABLE parcel (id serial PRIMARY KEY, code text, weight int)
CREATE VIEW one AS SELECT 1 AS n
-- Privilege inquiries.
SELECT has_sequence_privilege('parcel', 'SELECT')
  ERROR 42809
SELECT has_sequence_privilege('clerk', 'parcel_id_seq', 'USAGE'), has_sequence_privilege(987654::oid, 'USAGE')
  f|NULL
SELECT p, has_database_privilege('trainee', current_database(), p) FROM unnest(ARRAY['temp', 'temporary', 'connect', 'create', 'connect with grant option']) p
  temp|t
  temporary|t
  connect|t
  create|f
  connect with grant option|f
GRANT CREATE ON DATABASE quorate TO clerk
SELECT has_database_privilege('trainee', current_database(), 'create'), has_database_privilege(987654::oid, 'create')
  t|NULL
SELECT has_database_privilege(current_database(), 'select')
  ERROR 22023
SELECT datacl FROM pg_database WHERE datname = current_database()
  {=Tc/quorate,quorate=CTc/quorate,clerk=C/quorate}
SELECT grantee::regrole, privilege_type FROM pg_database, aclexplode(datacl) WHERE datname = current_database()
  -|TEMPORARY
  -|CONNECT
  quorate|CREATE
  quorate|TEMPORARY
  quorate|CONNECT
  clerk|CREATE
SELECT p, pg_has_role('trainee', 'clerk', p) FROM unnest(ARRAY['member', 'usage', 'member with admin option', 'usage with grant option']) p
  member|t
  usage|t
  member with admin option|f
  usage with grant option|f
SELECT pg_has_role('trainee', 'clerk', 'select')
  ERROR 22023
-- Shared catalogs.
COMMENT ON ROLE clerk IS 'note on a role'
COMMENT ON TABLE parcel IS 'note on a table'
SELECT classoid::regclass, description FROM pg_shdescription WHERE description LIKE 'note on%'
  pg_authid|note on a role
SELECT classoid::regclass, description FROM pg_description WHERE description LIKE 'note on%'
  pg_class|note on a table
ALTER TABLE parcel OWNER TO clerk
ALTER TYPE grade OWNER TO clerk
GRANT SELECT ON parcel, one TO trainee, clerk, PUBLIC
CREATE SCHEMA depot AUTHORIZATION trainee
ALTER DEFAULT PRIVILEGES FOR ROLE clerk GRANT SELECT ON TABLES TO trainee
SELECT refobjid::regrole::text, classid::regclass::text, deptype, dbid = 0, count(*) FROM pg_shdepend GROUP BY 1, 2, 3, 4 ORDER BY 1, 2, 3
  clerk|pg_class|a|f|1
  clerk|pg_class|o|f|2
  clerk|pg_database|a|t|1
  clerk|pg_default_acl|o|f|1
  clerk|pg_type|o|f|1
  trainee|pg_class|a|f|2
  trainee|pg_default_acl|a|f|1
  trainee|pg_namespace|o|f|1
-- Information functions.
SELECT replace(pg_get_ruledef(oid, is_pretty), E'\n', '') FROM pg_rewrite, unnest(ARRAY[false, true]) is_pretty WHERE ev_class = 'one'::regclass ORDER BY is_pretty
  CREATE RULE "_RETURN" AS    ON SELECT TO public.one DO INSTEAD  SELECT 1 AS n;
  CREATE RULE "_RETURN" AS    ON SELECT TO one DO INSTEAD  SELECT 1 AS n;
SELECT count(relid) FROM pg_partition_ancestors('parcel')
  0
SELECT md5(string_agg(pg_encoding_to_char(n), ',' ORDER BY n)) FROM generate_series(-1, 43) n
  ca47b4ce1050a17a1f2ed80ba23c7e2a
SELECT pg_char_to_encoding('utf-8'), pg_char_to_encoding('unicode'), pg_char_to_encoding('sql_ascii'), pg_char_to_encoding('none')
  6|6|0|-1
-- A column number that is dropped or missing.
ALTER TABLE parcel DROP COLUMN code
SELECT array_agg(has_column_privilege('parcel', n::int2, 'SELECT') ORDER BY n) FROM generate_series(-7, 4) n
  {NULL,t,t,t,t,t,t,NULL,t,NULL,t,NULL}
