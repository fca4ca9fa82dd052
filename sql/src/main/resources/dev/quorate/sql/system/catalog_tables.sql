-- The catalog tables that have rows, with the columns and OIDs of PostgreSQL 15. A column that a
-- row does not set has its DEFAULT, or else false, 0 or '' if it is NOT NULL.

CREATE TABLE pg_namespace (
  oid oid NOT NULL, nspname name NOT NULL, nspowner oid NOT NULL, nspacl aclitem[]
) WITH (oid = 2615);

CREATE TABLE pg_class (
  oid oid NOT NULL, relname name NOT NULL, relnamespace oid NOT NULL, reltype oid NOT NULL,
  reloftype oid NOT NULL, relowner oid NOT NULL, relam oid NOT NULL, relfilenode oid NOT NULL,
  reltablespace oid NOT NULL, relpages int4 NOT NULL, reltuples float4 NOT NULL,
  relallvisible int4 NOT NULL, reltoastrelid oid NOT NULL, relhasindex bool NOT NULL,
  relisshared bool NOT NULL, relpersistence "char" NOT NULL DEFAULT 'p', relkind "char" NOT NULL,
  relnatts int2 NOT NULL, relchecks int2 NOT NULL, relhasrules bool NOT NULL,
  relhastriggers bool NOT NULL, relhassubclass bool NOT NULL, relrowsecurity bool NOT NULL,
  relforcerowsecurity bool NOT NULL, relispopulated bool NOT NULL DEFAULT true,
  relreplident "char" NOT NULL DEFAULT 'n', relispartition bool NOT NULL, relrewrite oid NOT NULL,
  relfrozenxid xid NOT NULL, relminmxid xid NOT NULL, relacl aclitem[], reloptions text[],
  relpartbound pg_node_tree
) WITH (oid = 1259);

CREATE TABLE pg_attribute (
  attrelid oid NOT NULL, attname name NOT NULL, atttypid oid NOT NULL,
  attstattarget int4 NOT NULL DEFAULT -1, attlen int2 NOT NULL, attnum int2 NOT NULL,
  attndims int4 NOT NULL, attcacheoff int4 NOT NULL DEFAULT -1, atttypmod int4 NOT NULL,
  attbyval bool NOT NULL, attalign "char" NOT NULL, attstorage "char" NOT NULL,
  attcompression "char" NOT NULL, attnotnull bool NOT NULL, atthasdef bool NOT NULL,
  atthasmissing bool NOT NULL, attidentity "char" NOT NULL, attgenerated "char" NOT NULL,
  attisdropped bool NOT NULL, attislocal bool NOT NULL DEFAULT true, attinhcount int4 NOT NULL,
  attcollation oid NOT NULL, attacl aclitem[], attoptions text[], attfdwoptions text[],
  attmissingval text[]
) WITH (oid = 1249);

CREATE TABLE pg_attrdef (
  oid oid NOT NULL, adrelid oid NOT NULL, adnum int2 NOT NULL, adbin pg_node_tree NOT NULL
) WITH (oid = 2604);

CREATE TABLE pg_index (
  indexrelid oid NOT NULL, indrelid oid NOT NULL, indnatts int2 NOT NULL, indnkeyatts int2 NOT NULL,
  indisunique bool NOT NULL, indnullsnotdistinct bool NOT NULL, indisprimary bool NOT NULL,
  indisexclusion bool NOT NULL, indimmediate bool NOT NULL DEFAULT true,
  indisclustered bool NOT NULL, indisvalid bool NOT NULL, indcheckxmin bool NOT NULL,
  indisready bool NOT NULL DEFAULT true, indislive bool NOT NULL DEFAULT true,
  indisreplident bool NOT NULL, indkey int2vector NOT NULL, indcollation oidvector NOT NULL,
  indclass oidvector NOT NULL, indoption int2vector NOT NULL, indexprs pg_node_tree,
  indpred pg_node_tree
) WITH (oid = 2610);

CREATE TABLE pg_constraint (
  oid oid NOT NULL, conname name NOT NULL, connamespace oid NOT NULL, contype "char" NOT NULL,
  condeferrable bool NOT NULL, condeferred bool NOT NULL, convalidated bool NOT NULL,
  conrelid oid NOT NULL, contypid oid NOT NULL, conindid oid NOT NULL, conparentid oid NOT NULL,
  confrelid oid NOT NULL, confupdtype "char" NOT NULL DEFAULT ' ',
  confdeltype "char" NOT NULL DEFAULT ' ', confmatchtype "char" NOT NULL DEFAULT ' ',
  conislocal bool NOT NULL DEFAULT true, coninhcount int4 NOT NULL, connoinherit bool NOT NULL,
  conkey int2[], confkey int2[], conpfeqop oid[], conppeqop oid[], conffeqop oid[],
  confdelsetcols int2[], conexclop oid[], conbin pg_node_tree
) WITH (oid = 2606);

CREATE TABLE pg_sequence (
  seqrelid oid NOT NULL, seqtypid oid NOT NULL, seqstart int8 NOT NULL, seqincrement int8 NOT NULL,
  seqmax int8 NOT NULL, seqmin int8 NOT NULL, seqcache int8 NOT NULL, seqcycle bool NOT NULL
) WITH (oid = 2224);

CREATE TABLE pg_rewrite (
  oid oid NOT NULL, rulename name NOT NULL DEFAULT '_RETURN', ev_class oid NOT NULL,
  ev_type "char" NOT NULL DEFAULT '1', ev_enabled "char" NOT NULL DEFAULT 'O',
  is_instead bool NOT NULL DEFAULT true, ev_qual pg_node_tree NOT NULL,
  ev_action pg_node_tree NOT NULL
) WITH (oid = 2618);

CREATE TABLE pg_depend (
  classid oid NOT NULL, objid oid NOT NULL, objsubid int4 NOT NULL, refclassid oid NOT NULL,
  refobjid oid NOT NULL, refobjsubid int4 NOT NULL, deptype "char" NOT NULL
) WITH (oid = 2608);

CREATE TABLE pg_description (
  objoid oid NOT NULL, classoid oid NOT NULL, objsubid int4 NOT NULL, description text NOT NULL
) WITH (oid = 2609);

CREATE TABLE pg_shdepend (
  dbid oid NOT NULL, classid oid NOT NULL, objid oid NOT NULL, objsubid int4 NOT NULL,
  refclassid oid NOT NULL, refobjid oid NOT NULL, deptype "char" NOT NULL
) WITH (oid = 1214);

CREATE TABLE pg_shdescription (
  objoid oid NOT NULL, classoid oid NOT NULL, description text NOT NULL
) WITH (oid = 2396);

CREATE TABLE pg_type (
  oid oid NOT NULL, typname name NOT NULL, typnamespace oid NOT NULL, typowner oid NOT NULL,
  typlen int2 NOT NULL, typbyval bool NOT NULL, typtype "char" NOT NULL,
  typcategory "char" NOT NULL, typispreferred bool NOT NULL,
  typisdefined bool NOT NULL DEFAULT true, typdelim "char" NOT NULL DEFAULT ',',
  typrelid oid NOT NULL, typsubscript regproc NOT NULL, typelem oid NOT NULL, typarray oid NOT NULL,
  typinput regproc NOT NULL, typoutput regproc NOT NULL, typreceive regproc NOT NULL,
  typsend regproc NOT NULL, typmodin regproc NOT NULL, typmodout regproc NOT NULL,
  typanalyze regproc NOT NULL, typalign "char" NOT NULL, typstorage "char" NOT NULL,
  typnotnull bool NOT NULL, typbasetype oid NOT NULL, typtypmod int4 NOT NULL DEFAULT -1,
  typndims int4 NOT NULL, typcollation oid NOT NULL, typdefaultbin pg_node_tree, typdefault text,
  typacl aclitem[]
) WITH (oid = 1247);

CREATE TABLE pg_enum (
  oid oid NOT NULL, enumtypid oid NOT NULL, enumsortorder float4 NOT NULL, enumlabel name NOT NULL
) WITH (oid = 3501);

CREATE TABLE pg_proc (
  oid oid NOT NULL, proname name NOT NULL, pronamespace oid NOT NULL DEFAULT 11,
  proowner oid NOT NULL DEFAULT 10, prolang oid NOT NULL DEFAULT 12,
  procost float4 NOT NULL DEFAULT 1, prorows float4 NOT NULL, provariadic oid NOT NULL,
  prosupport regproc NOT NULL, prokind "char" NOT NULL, prosecdef bool NOT NULL,
  proleakproof bool NOT NULL, proisstrict bool NOT NULL, proretset bool NOT NULL,
  provolatile "char" NOT NULL, proparallel "char" NOT NULL DEFAULT 's', pronargs int2 NOT NULL,
  pronargdefaults int2 NOT NULL, prorettype oid NOT NULL, proargtypes oidvector NOT NULL,
  proallargtypes oid[], proargmodes "char"[], proargnames text[], proargdefaults pg_node_tree,
  protrftypes oid[], prosrc text NOT NULL, probin text, prosqlbody pg_node_tree, proconfig text[],
  proacl aclitem[]
) WITH (oid = 1255);

CREATE TABLE pg_am (
  oid oid NOT NULL, amname name NOT NULL, amhandler regproc NOT NULL, amtype "char" NOT NULL
) WITH (oid = 2601);

CREATE TABLE pg_collation (
  oid oid NOT NULL, collname name NOT NULL, collnamespace oid NOT NULL DEFAULT 11,
  collowner oid NOT NULL DEFAULT 10, collprovider "char" NOT NULL,
  collisdeterministic bool NOT NULL DEFAULT true, collencoding int4 NOT NULL DEFAULT -1,
  collcollate text, collctype text, colliculocale text, collversion text
) WITH (oid = 3456);

CREATE TABLE pg_aggregate (
  aggfnoid regproc NOT NULL, aggkind "char" NOT NULL DEFAULT 'n', aggnumdirectargs int2 NOT NULL,
  aggtransfn regproc NOT NULL, aggfinalfn regproc NOT NULL, aggcombinefn regproc NOT NULL,
  aggserialfn regproc NOT NULL, aggdeserialfn regproc NOT NULL, aggmtransfn regproc NOT NULL,
  aggminvtransfn regproc NOT NULL, aggmfinalfn regproc NOT NULL, aggfinalextra bool NOT NULL,
  aggmfinalextra bool NOT NULL, aggfinalmodify "char" NOT NULL DEFAULT 'r',
  aggmfinalmodify "char" NOT NULL DEFAULT 'r', aggsortop oid NOT NULL, aggtranstype oid NOT NULL,
  aggtransspace int4 NOT NULL, aggmtranstype oid NOT NULL, aggmtransspace int4 NOT NULL,
  agginitval text, aggminitval text
) WITH (oid = 2600);

CREATE TABLE pg_language (
  oid oid NOT NULL, lanname name NOT NULL, lanowner oid NOT NULL DEFAULT 10, lanispl bool NOT NULL,
  lanpltrusted bool NOT NULL, lanplcallfoid oid NOT NULL, laninline oid NOT NULL,
  lanvalidator oid NOT NULL, lanacl aclitem[]
) WITH (oid = 2612);

CREATE TABLE pg_tablespace (
  oid oid NOT NULL, spcname name NOT NULL, spcowner oid NOT NULL DEFAULT 10, spcacl aclitem[],
  spcoptions text[]
) WITH (oid = 1213);

CREATE TABLE pg_database (
  oid oid NOT NULL, datname name NOT NULL, datdba oid NOT NULL DEFAULT 10,
  encoding int4 NOT NULL DEFAULT 6, datlocprovider "char" NOT NULL DEFAULT 'c',
  datistemplate bool NOT NULL, datallowconn bool NOT NULL DEFAULT true,
  datconnlimit int4 NOT NULL DEFAULT -1, datfrozenxid xid NOT NULL, datminmxid xid NOT NULL,
  dattablespace oid NOT NULL DEFAULT 1663, datcollate text NOT NULL DEFAULT 'C',
  datctype text NOT NULL DEFAULT 'C.UTF-8', daticulocale text, datcollversion text, datacl aclitem[]
) WITH (oid = 1262);

CREATE TABLE pg_authid (
  oid oid NOT NULL, rolname name NOT NULL, rolsuper bool NOT NULL,
  rolinherit bool NOT NULL DEFAULT true, rolcreaterole bool NOT NULL, rolcreatedb bool NOT NULL,
  rolcanlogin bool NOT NULL, rolreplication bool NOT NULL, rolbypassrls bool NOT NULL,
  rolconnlimit int4 NOT NULL DEFAULT -1, rolpassword text, rolvaliduntil timestamptz
) WITH (oid = 1260);

CREATE TABLE pg_auth_members (
  roleid oid NOT NULL, member oid NOT NULL, grantor oid NOT NULL DEFAULT 10,
  admin_option bool NOT NULL
) WITH (oid = 1261);

CREATE TABLE pg_settings (
  name text, setting text, unit text, category text, short_desc text DEFAULT '', extra_desc text, context text,
  vartype text, source text, min_val text, max_val text, enumvals text[], boot_val text,
  reset_val text, sourcefile text, sourceline int4, pending_restart bool DEFAULT false
) WITH (oid = 12104);

CREATE TABLE pg_timezone_names (
  name text, abbrev text, utc_offset interval, is_dst bool
) WITH (oid = 12126);

CREATE TABLE pg_db_role_setting (
  setdatabase oid, setrole oid, setconfig text[]
) WITH (oid = 2964);

CREATE TABLE pg_default_acl (
  oid oid, defaclrole oid, defaclnamespace oid, defaclobjtype "char", defaclacl aclitem[]
) WITH (oid = 826);

CREATE TABLE pg_opclass (
  oid oid, opcmethod oid, opcname name, opcnamespace oid, opcowner oid, opcfamily oid,
  opcintype oid, opcdefault bool, opckeytype oid
) WITH (oid = 2616);

CREATE TABLE pg_init_privs (
  objoid oid, classoid oid, objsubid int4 DEFAULT 0, privtype "char" DEFAULT 'i',
  initprivs aclitem[]
) WITH (oid = 3394);

CREATE TABLE pg_inherits (
  inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool
) WITH (oid = 2611);

CREATE TABLE pg_partitioned_table (
  partrelid oid, partstrat "char", partnatts int2, partdefid oid, partattrs int2vector,
  partclass oidvector, partcollation oidvector, partexprs pg_node_tree
) WITH (oid = 3350);
CREATE TABLE pg_range (
  rngtypid oid, rngsubtype oid, rngmultitypid oid, rngcollation oid, rngsubopc oid,
  rngcanonical regproc, rngsubdiff regproc
) WITH (oid = 3541);

CREATE TABLE pg_matviews (
  schemaname name, matviewname name, matviewowner name, tablespace name, hasindexes bool,
  ispopulated bool, definition text
) WITH (oid = 12038);

CREATE TABLE pg_extension (
  oid oid, extname name, extowner oid, extnamespace oid, extrelocatable bool, extversion text,
  extconfig oid[], extcondition text[]
) WITH (oid = 3079);

CREATE TABLE pg_available_extensions (
  name name, default_version text, installed_version text, comment text
) WITH (oid = 12081);

CREATE TABLE pg_publication (
  oid oid, pubname name, pubowner oid, puballtables bool, pubinsert bool, pubupdate bool,
  pubdelete bool, pubtruncate bool, pubviaroot bool
) WITH (oid = 6104);

CREATE TABLE pg_publication_namespace (
  oid oid, pnpubid oid, pnnspid oid
) WITH (oid = 6237);

CREATE TABLE pg_publication_rel (
  oid oid, prpubid oid, prrelid oid, prqual pg_node_tree, prattrs int2vector
) WITH (oid = 6106);

CREATE TABLE pg_publication_tables (
  pubname name, schemaname name, tablename name, attnames name[], rowfilter text
) WITH (oid = 12068);

CREATE TABLE pg_policy (
  oid oid, polname name, polrelid oid, polcmd "char", polpermissive bool, polroles oid[],
  polqual pg_node_tree, polwithcheck pg_node_tree
) WITH (oid = 3256);

CREATE TABLE quorate_relation_counters (
  oid oid, seq_scan int8, seq_tup_read int8, idx_scan int8, idx_tup_read int8, idx_tup_fetch int8,
  n_tup_ins int8, n_tup_upd int8, n_tup_del int8
) WITH (oid = 12260);
