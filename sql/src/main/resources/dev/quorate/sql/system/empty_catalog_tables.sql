-- The catalog relations that are always empty. Clients join them, so they have the columns and
-- OIDs of PostgreSQL 15.

CREATE TABLE pg_amop (
  oid oid, amopfamily oid, amoplefttype oid, amoprighttype oid, amopstrategy int2,
  amoppurpose "char", amopopr oid, amopmethod oid, amopsortfamily oid
) WITH (oid = 2602);

CREATE TABLE pg_amproc (
  oid oid, amprocfamily oid, amproclefttype oid, amprocrighttype oid, amprocnum int2, amproc regproc
) WITH (oid = 2603);

CREATE TABLE pg_cast (
  oid oid, castsource oid, casttarget oid, castfunc oid, castcontext "char", castmethod "char"
) WITH (oid = 2605);

CREATE TABLE pg_conversion (
  oid oid, conname name, connamespace oid, conowner oid, conforencoding int4, contoencoding int4,
  conproc regproc, condefault bool
) WITH (oid = 2607);

CREATE TABLE pg_event_trigger (
  oid oid, evtname name, evtevent name, evtowner oid, evtfoid oid, evtenabled "char", evttags text[]
) WITH (oid = 3466);

CREATE TABLE pg_foreign_data_wrapper (
  oid oid, fdwname name, fdwowner oid, fdwhandler oid, fdwvalidator oid, fdwacl aclitem[],
  fdwoptions text[]
) WITH (oid = 2328);

CREATE TABLE pg_foreign_server (
  oid oid, srvname name, srvowner oid, srvfdw oid, srvtype text, srvversion text, srvacl aclitem[],
  srvoptions text[]
) WITH (oid = 1417);

CREATE TABLE pg_foreign_table (
  ftrelid oid, ftserver oid, ftoptions text[]
) WITH (oid = 3118);

CREATE TABLE pg_largeobject (
  loid oid, pageno int4, data bytea
) WITH (oid = 2613);

CREATE TABLE pg_largeobject_metadata (
  oid oid, lomowner oid, lomacl aclitem[]
) WITH (oid = 2995);

CREATE TABLE pg_operator (
  oid oid, oprname name, oprnamespace oid, oprowner oid, oprkind "char", oprcanmerge bool,
  oprcanhash bool, oprleft oid, oprright oid, oprresult oid, oprcom oid, oprnegate oid,
  oprcode regproc, oprrest regproc, oprjoin regproc
) WITH (oid = 2617);

CREATE TABLE pg_opfamily (
  oid oid, opfmethod oid, opfname name, opfnamespace oid, opfowner oid
) WITH (oid = 2753);

CREATE TABLE pg_parameter_acl (
  oid oid, parname text, paracl aclitem[]
) WITH (oid = 6243);

CREATE TABLE pg_prepared_xacts (
  transaction xid, gid text, prepared timestamptz, owner name, database name
) WITH (oid = 12090);

CREATE TABLE pg_seclabel (
  objoid oid, classoid oid, objsubid int4, provider text, label text
) WITH (oid = 3596);

CREATE TABLE pg_seclabels (
  objoid oid, classoid oid, objsubid int4, objtype text, objnamespace oid, objname text,
  provider text, label text
) WITH (oid = 12099);

CREATE TABLE pg_shseclabel (
  objoid oid, classoid oid, provider text, label text
) WITH (oid = 3592);

CREATE TABLE pg_statistic_ext (
  oid oid, stxrelid oid, stxname name, stxnamespace oid, stxowner oid, stxstattarget int4,
  stxkeys int2vector, stxkind "char"[], stxexprs pg_node_tree
) WITH (oid = 3381);

CREATE TABLE pg_transform (
  oid oid, trftype oid, trflang oid, trffromsql regproc, trftosql regproc
) WITH (oid = 3576);

CREATE TABLE pg_trigger (
  oid oid, tgrelid oid, tgparentid oid, tgname name, tgfoid oid, tgtype int2, tgenabled "char",
  tgisinternal bool, tgconstrrelid oid, tgconstrindid oid, tgconstraint oid, tgdeferrable bool,
  tginitdeferred bool, tgnargs int2, tgattr int2vector, tgargs bytea, tgqual pg_node_tree,
  tgoldtable name, tgnewtable name
) WITH (oid = 2620);

CREATE TABLE pg_ts_config (
  oid oid, cfgname name, cfgnamespace oid, cfgowner oid, cfgparser oid
) WITH (oid = 3602);

CREATE TABLE pg_ts_config_map (
  mapcfg oid, maptokentype int4, mapseqno int4, mapdict oid
) WITH (oid = 3603);

CREATE TABLE pg_ts_dict (
  oid oid, dictname name, dictnamespace oid, dictowner oid, dicttemplate oid, dictinitoption text
) WITH (oid = 3600);

CREATE TABLE pg_ts_parser (
  oid oid, prsname name, prsnamespace oid, prsstart regproc, prstoken regproc, prsend regproc,
  prsheadline regproc, prslextype regproc
) WITH (oid = 3601);

CREATE TABLE pg_ts_template (
  oid oid, tmplname name, tmplnamespace oid, tmplinit regproc, tmpllexize regproc
) WITH (oid = 3764);

CREATE TABLE pg_user_mappings (
  umid oid, srvid oid, srvname name, umuser oid, usename name, umoptions text[]
) WITH (oid = 12327);
