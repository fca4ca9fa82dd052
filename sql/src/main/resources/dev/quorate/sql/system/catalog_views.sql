-- The views of pg_catalog. Each output column is a cast or a column of a relation in FROM.

CREATE VIEW pg_roles AS
SELECT rolname, rolsuper, rolinherit, rolcreaterole, rolcreatedb, rolcanlogin, rolreplication,
  rolconnlimit, '********'::text AS rolpassword, rolvaliduntil, rolbypassrls,
  (SELECT setconfig FROM pg_db_role_setting WHERE setrole = pg_authid.oid AND setdatabase = 0)::text[]
    AS rolconfig,
  oid
FROM pg_authid;

CREATE VIEW pg_user AS
SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper,
  rolreplication AS userepl, rolbypassrls AS usebypassrls, rolpassword AS passwd,
  rolvaliduntil AS valuntil, rolconfig AS useconfig
FROM pg_roles
WHERE rolcanlogin;

CREATE VIEW pg_tables AS
SELECT n.nspname AS schemaname, c.relname AS tablename,
  pg_get_userbyid(c.relowner)::name AS tableowner, NULL::name AS tablespace,
  c.relhasindex AS hasindexes, c.relhasrules AS hasrules, c.relhastriggers AS hastriggers,
  c.relrowsecurity AS rowsecurity
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relkind IN ('r', 'p');

CREATE VIEW pg_views AS
SELECT n.nspname AS schemaname, c.relname AS viewname,
  pg_get_userbyid(c.relowner)::name AS viewowner, pg_get_viewdef(c.oid)::text AS definition
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relkind = 'v';

CREATE VIEW pg_indexes AS
SELECT n.nspname AS schemaname, t.relname AS tablename, i.relname AS indexname,
  NULL::name AS tablespace, pg_get_indexdef(i.oid)::text AS indexdef
FROM pg_index x
  JOIN pg_class t ON t.oid = x.indrelid
  JOIN pg_class i ON i.oid = x.indexrelid
  JOIN pg_namespace n ON n.oid = t.relnamespace;

CREATE VIEW pg_sequences AS
SELECT n.nspname AS schemaname, c.relname AS sequencename,
  pg_get_userbyid(c.relowner)::name AS sequenceowner, s.seqtypid::regtype AS data_type,
  s.seqstart AS start_value, s.seqmin AS min_value, s.seqmax AS max_value,
  s.seqincrement AS increment_by, s.seqcycle AS cycle, s.seqcache AS cache_size,
  CASE WHEN has_sequence_privilege(c.oid, 'SELECT, USAGE')
    THEN pg_sequence_last_value(c.oid::regclass) END::int8 AS last_value
FROM pg_sequence s
  JOIN pg_class c ON c.oid = s.seqrelid
  JOIN pg_namespace n ON n.oid = c.relnamespace;

-- Activity is not counted for each table, so the counters are null.
CREATE VIEW pg_stat_all_tables AS
SELECT c.oid AS relid, n.nspname AS schemaname, c.relname, s.seq_scan, s.seq_tup_read, s.idx_scan,
  s.idx_tup_fetch, s.n_tup_ins, s.n_tup_upd, s.n_tup_del, NULL::int8 AS n_tup_hot_upd,
  nullif(c.reltuples, -1)::int8 AS n_live_tup, NULL::int8 AS n_dead_tup,
  NULL::int8 AS n_mod_since_analyze, NULL::int8 AS n_ins_since_vacuum,
  NULL::timestamptz AS last_vacuum, NULL::timestamptz AS last_autovacuum,
  NULL::timestamptz AS last_analyze, NULL::timestamptz AS last_autoanalyze,
  NULL::int8 AS vacuum_count, NULL::int8 AS autovacuum_count, NULL::int8 AS analyze_count,
  NULL::int8 AS autoanalyze_count
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
  LEFT JOIN quorate_relation_counters s ON s.oid = c.oid
WHERE c.relkind IN ('r', 'p', 'm');

CREATE VIEW pg_stat_user_tables AS
SELECT relid, schemaname, relname, seq_scan, seq_tup_read, idx_scan, idx_tup_fetch, n_tup_ins,
  n_tup_upd, n_tup_del, n_tup_hot_upd, n_live_tup, n_dead_tup, n_mod_since_analyze,
  n_ins_since_vacuum, last_vacuum, last_autovacuum, last_analyze, last_autoanalyze, vacuum_count,
  autovacuum_count, analyze_count, autoanalyze_count
FROM pg_stat_all_tables
WHERE schemaname NOT IN ('pg_catalog', 'information_schema');

CREATE VIEW pg_statio_all_tables AS
SELECT relid, schemaname, relname, NULL::int8 AS heap_blks_read, NULL::int8 AS heap_blks_hit,
  NULL::int8 AS idx_blks_read, NULL::int8 AS idx_blks_hit, NULL::int8 AS toast_blks_read,
  NULL::int8 AS toast_blks_hit, NULL::int8 AS tidx_blks_read, NULL::int8 AS tidx_blks_hit
FROM pg_stat_all_tables;

CREATE VIEW pg_statio_user_tables AS
SELECT relid, schemaname, relname, heap_blks_read, heap_blks_hit, idx_blks_read, idx_blks_hit,
  toast_blks_read, toast_blks_hit, tidx_blks_read, tidx_blks_hit
FROM pg_statio_all_tables
WHERE schemaname NOT IN ('pg_catalog', 'information_schema');

CREATE VIEW pg_policies WITH (oid = 12018) AS
SELECT n.nspname AS schemaname, c.relname AS tablename, p.polname AS policyname,
  CASE WHEN p.polpermissive THEN 'PERMISSIVE' ELSE 'RESTRICTIVE' END::text AS permissive,
  CASE WHEN p.polroles = '{0}' THEN '{public}'
    ELSE ARRAY(SELECT rolname FROM pg_roles WHERE oid = ANY (p.polroles) ORDER BY 1) END::name[] AS roles,
  CASE p.polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE'
    WHEN 'd' THEN 'DELETE' ELSE 'ALL' END::text AS cmd,
  pg_get_expr(p.polqual, p.polrelid)::text AS qual,
  pg_get_expr(p.polwithcheck, p.polrelid)::text AS with_check
FROM pg_policy p JOIN pg_class c ON c.oid = p.polrelid JOIN pg_namespace n ON n.oid = c.relnamespace;

CREATE VIEW pg_group WITH (oid = 12010) AS
SELECT r.rolname AS groname, r.oid AS grosysid,
  ARRAY(SELECT member FROM pg_auth_members WHERE roleid = r.oid)::oid[] AS grolist
FROM pg_roles r
WHERE NOT r.rolcanlogin;
