-- The views of information_schema. Each output column is a cast or a column of a relation in FROM.
-- The standard's domains are their base types: name, varchar and integer.

CREATE VIEW information_schema.information_schema_catalog_name AS
SELECT current_database()::name AS catalog_name;

CREATE VIEW information_schema.schemata AS
SELECT current_database()::name AS catalog_name, nspname AS schema_name,
  pg_get_userbyid(nspowner)::name AS schema_owner, NULL::name AS default_character_set_catalog,
  NULL::name AS default_character_set_schema, NULL::name AS default_character_set_name,
  NULL::varchar AS sql_path
FROM pg_namespace
WHERE has_schema_privilege(oid, 'CREATE, USAGE');

-- The tables and views on which the current role has any privilege.
CREATE VIEW information_schema._pg_accessible_tables AS
SELECT current_database()::name AS table_catalog, n.nspname AS table_schema,
  c.relname AS table_name, c.oid, c.relkind, c.relpersistence, c.relowner, c.relacl, c.reloptions
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relkind IN ('r', 'p', 'v')
  AND (has_any_column_privilege(c.oid, 'SELECT, INSERT, UPDATE, REFERENCES')
    OR has_table_privilege(c.oid, 'DELETE, TRUNCATE, TRIGGER'));

CREATE VIEW information_schema.tables AS
SELECT table_catalog, table_schema, table_name,
  CASE WHEN relpersistence = 't' THEN 'LOCAL TEMPORARY' WHEN relkind IN ('r', 'p') THEN 'BASE TABLE'
    ELSE 'VIEW' END::varchar AS table_type,
  NULL::name AS self_referencing_column_name, NULL::varchar AS reference_generation,
  NULL::name AS user_defined_type_catalog, NULL::name AS user_defined_type_schema,
  NULL::name AS user_defined_type_name,
  CASE WHEN relkind IN ('r', 'p') OR pg_relation_is_updatable(oid::regclass, false) & 8 = 8
    THEN 'YES' ELSE 'NO' END::varchar AS is_insertable_into,
  'NO'::varchar AS is_typed, NULL::varchar AS commit_action
FROM information_schema._pg_accessible_tables;

CREATE VIEW information_schema.views AS
SELECT table_catalog, table_schema, table_name,
  CASE WHEN pg_has_role(relowner, 'USAGE') THEN pg_get_viewdef(oid) END::varchar AS view_definition,
  CASE WHEN 'check_option=cascaded' = ANY (reloptions) THEN 'CASCADED'
    WHEN 'check_option=local' = ANY (reloptions) THEN 'LOCAL' ELSE 'NONE' END::varchar AS check_option,
  CASE WHEN pg_relation_is_updatable(oid::regclass, false) & 20 = 20
    THEN 'YES' ELSE 'NO' END::varchar AS is_updatable,
  CASE WHEN pg_relation_is_updatable(oid::regclass, false) & 8 = 8
    THEN 'YES' ELSE 'NO' END::varchar AS is_insertable_into,
  CASE WHEN EXISTS (SELECT FROM pg_trigger WHERE tgrelid = r.oid AND tgtype & 81 = 81)
    THEN 'YES' ELSE 'NO' END::varchar AS is_trigger_updatable,
  CASE WHEN EXISTS (SELECT FROM pg_trigger WHERE tgrelid = r.oid AND tgtype & 73 = 73)
    THEN 'YES' ELSE 'NO' END::varchar AS is_trigger_deletable,
  CASE WHEN EXISTS (SELECT FROM pg_trigger WHERE tgrelid = r.oid AND tgtype & 69 = 69)
    THEN 'YES' ELSE 'NO' END::varchar AS is_trigger_insertable_into
FROM information_schema._pg_accessible_tables r
WHERE relkind = 'v';

CREATE VIEW information_schema.columns AS
SELECT r.table_catalog, r.table_schema, r.table_name, a.attname AS column_name,
  a.attnum::int4 AS ordinal_position,
  CASE WHEN a.attgenerated = '' THEN pg_get_expr(d.adbin, d.adrelid) END::varchar AS column_default,
  CASE WHEN a.attnotnull OR dom.typnotnull THEN 'NO' ELSE 'YES' END::varchar AS is_nullable,
  CASE WHEN t.typelem <> 0 AND t.typlen = -1 THEN 'ARRAY'
    WHEN n.nspname = 'pg_catalog' THEN format_type(t.oid, NULL)
    ELSE 'USER-DEFINED' END::varchar AS data_type,
  CASE WHEN t.typname IN ('bpchar', 'varchar') THEN nullif(coalesce(dom.typtypmod, a.atttypmod), -1) - 4 END::int4
    AS character_maximum_length,
  CASE WHEN t.typname IN ('bpchar', 'varchar', 'text')
    THEN coalesce((nullif(coalesce(dom.typtypmod, a.atttypmod), -1) - 4) * 4, 1073741824) END::int4
    AS character_octet_length,
  CASE t.typname WHEN 'int2' THEN 16 WHEN 'int4' THEN 32 WHEN 'int8' THEN 64 WHEN 'float4' THEN 24
    WHEN 'float8' THEN 53 WHEN 'numeric' THEN (nullif(coalesce(dom.typtypmod, a.atttypmod), -1) - 4) >> 16 END::int4
    AS numeric_precision,
  CASE WHEN t.typname IN ('int2', 'int4', 'int8', 'float4', 'float8') THEN 2
    WHEN t.typname = 'numeric' THEN 10 END::int4 AS numeric_precision_radix,
  CASE WHEN t.typname IN ('int2', 'int4', 'int8') THEN 0
    WHEN t.typname = 'numeric' THEN (nullif(coalesce(dom.typtypmod, a.atttypmod), -1) - 4) & 65535 END::int4
    AS numeric_scale,
  CASE WHEN t.typname = 'date' THEN 0
    WHEN t.typname IN ('time', 'timestamp', 'timestamptz', 'interval')
    THEN coalesce(nullif(coalesce(dom.typtypmod, a.atttypmod) & 65535, 65535), 6) END::int4 AS datetime_precision,
  CASE WHEN t.typname = 'interval'
    THEN upper(substring(format_type(t.oid, coalesce(dom.typtypmod, a.atttypmod)) FROM 'interval[()0-9]* (.*)')) END::varchar
    AS interval_type,
  NULL::int4 AS interval_precision, NULL::name AS character_set_catalog,
  NULL::name AS character_set_schema, NULL::name AS character_set_name,
  NULL::name AS collation_catalog, NULL::name AS collation_schema, NULL::name AS collation_name,
  CASE WHEN dom.oid IS NOT NULL THEN r.table_catalog END::name AS domain_catalog,
  dn.nspname AS domain_schema, dom.typname AS domain_name,
  r.table_catalog AS udt_catalog, n.nspname AS udt_schema, t.typname AS udt_name,
  NULL::name AS scope_catalog, NULL::name AS scope_schema, NULL::name AS scope_name,
  NULL::int4 AS maximum_cardinality, a.attnum::text::name AS dtd_identifier,
  'NO'::varchar AS is_self_referencing,
  CASE WHEN a.attidentity = '' THEN 'NO' ELSE 'YES' END::varchar AS is_identity,
  CASE a.attidentity WHEN 'a' THEN 'ALWAYS' WHEN 'd' THEN 'BY DEFAULT' END::varchar
    AS identity_generation,
  s.seqstart::varchar AS identity_start, s.seqincrement::varchar AS identity_increment,
  s.seqmax::varchar AS identity_maximum, s.seqmin::varchar AS identity_minimum,
  CASE WHEN s.seqcycle THEN 'YES' ELSE 'NO' END::varchar AS identity_cycle,
  CASE WHEN a.attgenerated = '' THEN 'NEVER' ELSE 'ALWAYS' END::varchar AS is_generated,
  CASE WHEN a.attgenerated <> '' THEN pg_get_expr(d.adbin, d.adrelid) END::varchar
    AS generation_expression,
  CASE WHEN r.relkind IN ('r', 'p') OR pg_column_is_updatable(r.oid::regclass, a.attnum, false)
    THEN 'YES' ELSE 'NO' END::varchar AS is_updatable
FROM information_schema._pg_accessible_tables r
  JOIN pg_attribute a ON a.attrelid = r.oid
  LEFT JOIN (pg_type dom JOIN pg_namespace dn ON dn.oid = dom.typnamespace)
    ON dom.oid = a.atttypid AND dom.typtype = 'd'
  JOIN pg_type t ON t.oid = coalesce(dom.typbasetype, a.atttypid)
  JOIN pg_namespace n ON n.oid = t.typnamespace
  LEFT JOIN pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum
  LEFT JOIN (pg_depend o JOIN pg_sequence s ON s.seqrelid = o.objid AND o.deptype = 'i')
    ON o.refobjid = a.attrelid AND o.refobjsubid = a.attnum
WHERE NOT a.attisdropped
  AND (pg_has_role(r.relowner, 'USAGE')
    OR has_column_privilege(r.oid, a.attnum, 'SELECT, INSERT, UPDATE, REFERENCES'));

CREATE VIEW information_schema.sequences AS
SELECT current_database()::name AS sequence_catalog, n.nspname AS sequence_schema,
  c.relname AS sequence_name, format_type(s.seqtypid, NULL)::varchar AS data_type,
  (t.typlen * 8)::int4 AS numeric_precision, 2::int4 AS numeric_precision_radix,
  0::int4 AS numeric_scale, s.seqstart::varchar AS start_value, s.seqmin::varchar AS minimum_value,
  s.seqmax::varchar AS maximum_value, s.seqincrement::varchar AS increment,
  CASE WHEN s.seqcycle THEN 'YES' ELSE 'NO' END::varchar AS cycle_option
FROM pg_sequence s
  JOIN pg_class c ON c.oid = s.seqrelid
  JOIN pg_namespace n ON n.oid = c.relnamespace
  JOIN pg_type t ON t.oid = s.seqtypid
WHERE has_sequence_privilege(s.seqrelid, 'SELECT, UPDATE, USAGE')
  AND c.oid NOT IN (SELECT objid FROM pg_depend WHERE deptype = 'i');

-- The standard counts NOT NULL as a check constraint.
CREATE VIEW information_schema._pg_constraints AS
SELECT r.table_catalog, r.table_schema, r.table_name, k.conname, k.contype, k.condeferrable,
  k.condeferred, k.conindid, substr(pg_get_constraintdef(k.oid), 7)::varchar AS check_clause
FROM information_schema._pg_accessible_tables r JOIN pg_constraint k ON k.conrelid = r.oid
UNION ALL
SELECT r.table_catalog, r.table_schema, r.table_name,
  concat(c.relnamespace, '_', c.oid, '_', a.attnum, '_not_null')::name, 'c'::"char", false, false,
  0::oid, concat(a.attname, ' IS NOT NULL')::varchar
FROM information_schema._pg_accessible_tables r
  JOIN pg_class c ON c.oid = r.oid
  JOIN pg_attribute a ON a.attrelid = r.oid
WHERE a.attnotnull AND r.relkind IN ('r', 'p');

CREATE VIEW information_schema.table_constraints AS
SELECT k.table_catalog AS constraint_catalog, k.table_schema AS constraint_schema,
  k.conname AS constraint_name, k.table_catalog, k.table_schema, k.table_name,
  CASE k.contype WHEN 'c' THEN 'CHECK' WHEN 'f' THEN 'FOREIGN KEY' WHEN 'p' THEN 'PRIMARY KEY'
    ELSE 'UNIQUE' END::varchar AS constraint_type,
  CASE WHEN k.condeferrable THEN 'YES' ELSE 'NO' END::varchar AS is_deferrable,
  CASE WHEN k.condeferred THEN 'YES' ELSE 'NO' END::varchar AS initially_deferred,
  'YES'::varchar AS enforced,
  CASE WHEN k.contype = 'u' THEN CASE WHEN i.indnullsnotdistinct THEN 'NO' ELSE 'YES' END
    END::varchar AS nulls_distinct
FROM information_schema._pg_constraints k LEFT JOIN pg_index i ON i.indexrelid = k.conindid;

CREATE VIEW information_schema.check_constraints AS
SELECT DISTINCT table_catalog AS constraint_catalog, table_schema AS constraint_schema,
  conname AS constraint_name, check_clause
FROM information_schema._pg_constraints
WHERE contype = 'c';

CREATE VIEW information_schema.key_column_usage AS
SELECT r.table_catalog AS constraint_catalog, r.table_schema AS constraint_schema,
  k.conname AS constraint_name, r.table_catalog, r.table_schema, r.table_name,
  a.attname AS column_name, array_position(k.conkey, a.attnum)::int4 AS ordinal_position,
  (array_position(i.indkey::int2[], k.confkey[array_position(k.conkey, a.attnum)]) + 1)::int4
    AS position_in_unique_constraint
FROM information_schema._pg_accessible_tables r
  JOIN pg_constraint k ON k.conrelid = r.oid
  JOIN pg_attribute a ON a.attrelid = r.oid AND a.attnum = ANY (k.conkey)
  JOIN pg_index i ON i.indexrelid = k.conindid;

CREATE VIEW information_schema.constraint_column_usage AS
SELECT r.table_catalog, r.table_schema, r.table_name, a.attname AS column_name,
  r.table_catalog AS constraint_catalog, n.nspname AS constraint_schema,
  k.conname AS constraint_name
FROM pg_constraint k
  JOIN pg_namespace n ON n.oid = k.connamespace
  JOIN information_schema._pg_accessible_tables r
    ON r.oid = CASE k.contype WHEN 'f' THEN k.confrelid ELSE k.conrelid END
  JOIN pg_attribute a ON a.attrelid = r.oid AND a.attnum = ANY (coalesce(k.confkey, k.conkey));

CREATE VIEW information_schema.referential_constraints AS
SELECT r.table_catalog AS constraint_catalog, r.table_schema AS constraint_schema,
  k.conname AS constraint_name,
  CASE WHEN u.oid IS NOT NULL THEN r.table_catalog END::name AS unique_constraint_catalog,
  n.nspname AS unique_constraint_schema, u.conname AS unique_constraint_name,
  CASE k.confmatchtype WHEN 'f' THEN 'FULL' ELSE 'NONE' END::varchar AS match_option,
  CASE k.confupdtype WHEN 'c' THEN 'CASCADE' WHEN 'n' THEN 'SET NULL' WHEN 'd' THEN 'SET DEFAULT'
    WHEN 'r' THEN 'RESTRICT' ELSE 'NO ACTION' END::varchar AS update_rule,
  CASE k.confdeltype WHEN 'c' THEN 'CASCADE' WHEN 'n' THEN 'SET NULL' WHEN 'd' THEN 'SET DEFAULT'
    WHEN 'r' THEN 'RESTRICT' ELSE 'NO ACTION' END::varchar AS delete_rule
FROM information_schema._pg_accessible_tables r
  JOIN pg_constraint k ON k.conrelid = r.oid AND k.contype = 'f'
  LEFT JOIN pg_constraint u ON u.conindid = k.conindid AND u.contype <> 'f'
  LEFT JOIN pg_namespace n ON n.oid = u.connamespace;

CREATE VIEW information_schema.table_privileges AS
SELECT pg_get_userbyid(p.grantor)::name AS grantor,
  CASE WHEN p.grantee = 0 THEN 'PUBLIC' ELSE pg_get_userbyid(p.grantee) END::name AS grantee,
  r.table_catalog, r.table_schema, r.table_name, p.privilege_type::varchar AS privilege_type,
  CASE WHEN p.grantee = r.relowner THEN 'YES' ELSE 'NO' END::varchar AS is_grantable,
  CASE WHEN p.privilege_type = 'SELECT' THEN 'YES' ELSE 'NO' END::varchar AS with_hierarchy
FROM information_schema._pg_accessible_tables r,
  aclexplode(coalesce(r.relacl, acldefault('r', r.relowner))) p
WHERE p.grantee = 0 OR pg_has_role(p.grantor, 'USAGE') OR pg_has_role(p.grantee, 'USAGE');

CREATE VIEW information_schema.role_table_grants AS
SELECT grantor, grantee, table_catalog, table_schema, table_name, privilege_type, is_grantable,
  with_hierarchy
FROM information_schema.table_privileges
WHERE grantee <> 'PUBLIC' OR pg_has_role(grantor, 'USAGE');

CREATE VIEW information_schema.routines AS
SELECT current_database()::name AS specific_catalog, n.nspname AS specific_schema,
  concat(proname, '_', p.oid)::name AS specific_name, current_database()::name AS routine_catalog,
  n.nspname AS routine_schema, proname AS routine_name,
  CASE prokind WHEN 'f' THEN 'FUNCTION' WHEN 'p' THEN 'PROCEDURE' END::varchar AS routine_type,
  CASE WHEN prokind = 'p' THEN NULL WHEN t.typcategory = 'A' THEN 'ARRAY'
    WHEN prorettype >= 16384 THEN 'USER-DEFINED'
    ELSE format_type(prorettype, NULL) END::varchar AS data_type,
  CASE l.lanname WHEN 'sql' THEN 'SQL' ELSE 'EXTERNAL' END::varchar AS routine_body,
  CASE WHEN pronamespace = 11 OR pg_has_role(proowner, 'USAGE') THEN prosrc END::varchar
    AS routine_definition,
  upper(l.lanname)::varchar AS external_language,
  CASE WHEN prokind <> 'p' THEN t.typname END::name AS type_udt_name,
  CASE provolatile WHEN 'i' THEN 'YES' ELSE 'NO' END::varchar AS is_deterministic,
  CASE WHEN prosecdef THEN 'DEFINER' ELSE 'INVOKER' END::varchar AS security_type
FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace JOIN pg_language l ON l.oid = prolang
  LEFT JOIN pg_type t ON t.oid = prorettype
WHERE pg_has_role(proowner, 'USAGE') OR has_function_privilege(p.oid, 'EXECUTE');

CREATE VIEW information_schema.parameters WITH (oid = 13340) AS
SELECT current_database()::name AS specific_catalog, n.nspname AS specific_schema,
  concat(proname, '_', p.oid)::name AS specific_name, a.position::int4 AS ordinal_position,
  CASE proargmodes[a.position] WHEN 'o' THEN 'OUT' WHEN 't' THEN 'OUT' WHEN 'b' THEN 'INOUT'
    ELSE 'IN' END::varchar AS parameter_mode,
  nullif(proargnames[a.position], '')::name AS parameter_name,
  CASE WHEN t.typcategory = 'A' THEN 'ARRAY' WHEN t.oid >= 16384 THEN 'USER-DEFINED'
    ELSE format_type(t.oid, NULL) END::varchar AS data_type,
  t.typname AS udt_name,
  CASE WHEN pg_has_role(proowner, 'USAGE')
    THEN pg_get_function_arg_default(p.oid, a.position::int4) END::varchar AS parameter_default
FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace,
  unnest(coalesce(proallargtypes, proargtypes::oid[])) WITH ORDINALITY AS a(type_oid, position),
  pg_type t
WHERE t.oid = a.type_oid
  AND (pg_has_role(proowner, 'USAGE') OR has_function_privilege(p.oid, 'EXECUTE'));

CREATE VIEW information_schema.triggers AS
SELECT current_database()::name AS trigger_catalog, n.nspname AS trigger_schema,
  t.tgname AS trigger_name, e.event::varchar AS event_manipulation,
  current_database()::name AS event_object_catalog, n.nspname AS event_object_schema,
  c.relname AS event_object_table,
  (rank() OVER (PARTITION BY c.oid, e.mask, t.tgtype & 67 ORDER BY t.tgname))::int4 AS action_order,
  CASE WHEN pg_has_role(c.relowner, 'USAGE') THEN pg_get_expr(t.tgqual, c.oid) END::varchar
    AS action_condition,
  substring(pg_get_triggerdef(t.oid) FROM 'EXECUTE FUNCTION .*')::varchar AS action_statement,
  CASE t.tgtype & 1 WHEN 1 THEN 'ROW' ELSE 'STATEMENT' END::varchar AS action_orientation,
  CASE t.tgtype & 66 WHEN 2 THEN 'BEFORE' WHEN 64 THEN 'INSTEAD OF' ELSE 'AFTER' END::varchar
    AS action_timing,
  t.tgoldtable AS action_reference_old_table, t.tgnewtable AS action_reference_new_table
FROM pg_trigger t JOIN pg_class c ON c.oid = t.tgrelid JOIN pg_namespace n ON n.oid = c.relnamespace
  JOIN (VALUES (4, 'INSERT'), (8, 'DELETE'), (16, 'UPDATE')) AS e(mask, event)
    ON t.tgtype & e.mask <> 0
WHERE pg_has_role(c.relowner, 'USAGE')
  OR has_table_privilege(c.oid, 'INSERT, UPDATE, DELETE, TRUNCATE, REFERENCES, TRIGGER');

CREATE VIEW information_schema.column_privileges WITH (oid = 13360) AS
SELECT DISTINCT pg_get_userbyid(p.grantor)::name AS grantor,
  CASE WHEN p.grantee = 0 THEN 'PUBLIC' ELSE pg_get_userbyid(p.grantee) END::name AS grantee,
  r.table_catalog, r.table_schema, r.table_name, a.attname AS column_name,
  p.privilege_type::varchar AS privilege_type,
  CASE WHEN p.grantee = r.relowner THEN 'YES' ELSE 'NO' END::varchar AS is_grantable
FROM information_schema._pg_accessible_tables r JOIN pg_attribute a ON a.attrelid = r.oid,
  aclexplode(coalesce(r.relacl, acldefault('r', r.relowner)) || a.attacl) p
WHERE NOT a.attisdropped AND p.privilege_type IN ('INSERT', 'SELECT', 'UPDATE', 'REFERENCES')
  AND (p.grantee = 0 OR pg_has_role(p.grantor, 'USAGE') OR pg_has_role(p.grantee, 'USAGE'));

CREATE VIEW information_schema.role_column_grants WITH (oid = 13361) AS
SELECT grantor, grantee, table_catalog, table_schema, table_name, column_name, privilege_type,
  is_grantable
FROM information_schema.column_privileges
WHERE grantee <> 'PUBLIC' OR pg_has_role(grantor, 'USAGE');
