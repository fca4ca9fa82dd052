-- The catalog, the dependencies, the settings and the privileges of routines.
CREATE SCHEMA app
CREATE TYPE mood AS ENUM ('sad', 'glad')
CREATE FUNCTION app.twice(n bigint) RETURNS bigint LANGUAGE sql IMMUTABLE STRICT PARALLEL SAFE COST 5 AS 'SELECT n * 2'
CREATE FUNCTION describe(m mood, t text DEFAULT 'x', OUT a int, INOUT b int[] DEFAULT NULL, VARIADIC c text[] DEFAULT '{}') RETURNS SETOF record LANGUAGE sql ROWS 3 SET search_path = app, "My Schema" SET TimeZone = 'Asia/Tokyo' AS 'SELECT 1, b'
CREATE PROCEDURE run(a int, OUT b text) LANGUAGE sql SECURITY DEFINER AS $$SELECT '$procedure$'$$
CREATE FUNCTION tabular(double precision, timestamp with time zone, v varchar(5)) RETURNS TABLE (a int, "B" text) LANGUAGE sql AS 'SELECT 1, v'
SELECT replace(pg_get_functiondef(oid), E'\n', '~') FROM pg_proc WHERE pronamespace::regnamespace::text IN ('public', 'app') ORDER BY proname
  CREATE OR REPLACE FUNCTION public.describe(m mood, t text DEFAULT 'x'::text, OUT a integer, INOUT b integer[] DEFAULT NULL::integer[], VARIADIC c text[] DEFAULT '{}'::text[])~ RETURNS SETOF record~ LANGUAGE sql~ ROWS 3~ SET search_path TO 'app', 'My Schema'~ SET "TimeZone" TO 'Asia/Tokyo'~AS $function$SELECT 1, b$function$~
  CREATE OR REPLACE PROCEDURE public.run(IN a integer, OUT b text)~ LANGUAGE sql~ SECURITY DEFINER~AS $procedurex$SELECT '$procedure$'$procedurex$~
  CREATE OR REPLACE FUNCTION public.tabular(double precision, timestamp with time zone, v character varying)~ RETURNS TABLE(a integer, "B" text)~ LANGUAGE sql~AS $function$SELECT 1, v$function$~
  CREATE OR REPLACE FUNCTION app.twice(n bigint)~ RETURNS bigint~ LANGUAGE sql~ IMMUTABLE PARALLEL SAFE STRICT COST 5~AS $function$SELECT n * 2$function$~
SELECT oid::regproc, oid::regprocedure, pg_get_function_identity_arguments(oid), pg_get_function_result(oid), pg_function_is_visible(oid) FROM pg_proc WHERE pronamespace::regnamespace::text IN ('public', 'app') ORDER BY proname
  describe|describe(mood,text,integer[],text[])|m mood, t text, OUT a integer, INOUT b integer[], VARIADIC c text[]|SETOF record|t
  run|run(integer)|IN a integer, OUT b text|NULL|t
  tabular|tabular(double precision,timestamp with time zone,character varying)|double precision, timestamp with time zone, v character varying|TABLE(a integer, "B" text)|t
  app.twice|app.twice(bigint)|n bigint|bigint|f
SELECT prokind, prosecdef, proisstrict, proretset, provolatile, proparallel, procost, prorows, pronargs, pronargdefaults, provariadic, prorettype::regtype, proargmodes, proargnames, proconfig, proacl, (SELECT lanname FROM pg_language l WHERE l.oid = prolang) FROM pg_proc WHERE pronamespace::regnamespace::text IN ('public', 'app') ORDER BY proname
  f|f|f|t|v|u|100|3|4|3|25|record|{i,i,o,b,v}|{m,t,a,b,c}|{"search_path=app, \"My Schema\"",TimeZone=Asia/Tokyo}|NULL|sql
  p|t|f|f|v|u|100|0|1|0|0|record|{i,o}|{a,b}|NULL|NULL|sql
  f|f|f|t|v|u|100|1000|3|0|0|record|{i,i,i,t,t}|{"","",v,a,B}|NULL|NULL|sql
  f|f|t|f|i|s|5|0|1|0|0|bigint|NULL|{n}|NULL|NULL|sql
SELECT routine_schema, routine_name, routine_type, data_type, routine_definition, external_language FROM information_schema.routines WHERE routine_schema IN ('public', 'app') ORDER BY 2
  public|describe|FUNCTION|record|SELECT 1, b|SQL
  public|run|PROCEDURE|NULL|SELECT '$procedure$'|SQL
  public|tabular|FUNCTION|record|SELECT 1, v|SQL
  app|twice|FUNCTION|bigint|SELECT n * 2|SQL
SELECT ordinal_position, parameter_mode, parameter_name, data_type, udt_name, parameter_default FROM information_schema.parameters WHERE specific_name LIKE 'describe%' ORDER BY 1
  1|IN|m|USER-DEFINED|mood|NULL
  2|IN|t|text|text|'x'::text
  3|OUT|a|integer|int4|NULL
  4|INOUT|b|ARRAY|_int4|NULL::integer[]
  5|IN|c|ARRAY|_text|'{}'::text[]
SELECT to_regprocedure('app.twice(int8)'), to_regprocedure('twice(int8)'), to_regproc('run'), 'tabular(float8, timestamptz, varchar)'::regprocedure
  app.twice(bigint)|NULL|run|tabular(double precision,timestamp with time zone,character varying)
COMMENT ON FUNCTION app.twice IS 'doubles'
SELECT obj_description('app.twice'::regproc, 'pg_proc')
  doubles
COMMENT ON PROCEDURE app.twice(bigint) IS 'x'
  ERROR 42809
-- Stored calls keep their function through renames and new overloads.
CREATE TABLE item (id int PRIMARY KEY, d bigint DEFAULT app.twice(4), g bigint GENERATED ALWAYS AS (app.twice(id)) STORED, v varchar, CHECK (app.twice(id) < 100))
CREATE UNIQUE INDEX item_twice ON item (app.twice(d))
CREATE UNIQUE INDEX item_lower ON item (lower(v))
CREATE VIEW doubled AS SELECT twice FROM (SELECT app.twice(id) FROM item GROUP BY app.twice(id)) s
CREATE FUNCTION with_default(n bigint DEFAULT app.twice(1)) RETURNS bigint LANGUAGE sql AS 'SELECT n'
INSERT INTO item (id, v) VALUES (1, 'A') RETURNING *
  1|8|2|A
  INSERT 0 1
CREATE FUNCTION app.twice(n int) RETURNS bigint LANGUAGE sql AS 'SELECT 1000 + floor(random())::int'
CREATE FUNCTION lower(varchar) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT 'replaced'$$
INSERT INTO item (id, d, v) VALUES (2, 1, 'a')
  ERROR 23505
ALTER FUNCTION app.twice(bigint) RENAME TO double_it
ALTER FUNCTION app.double_it SET SCHEMA public
INSERT INTO item (id) VALUES (2)
  ERROR 23505
INSERT INTO item (id, d) VALUES (50, 0)
  ERROR 23514
INSERT INTO item (id, d) VALUES (3, 5) RETURNING *
  3|5|6|NULL
  INSERT 0 1
SELECT *, with_default() FROM doubled ORDER BY 1
  2|2
  6|2
SELECT id FROM item WHERE double_it(d) = 10
  3
SELECT pg_get_indexdef('item_twice'::regclass), pg_get_function_arguments('with_default'::regproc) LIKE 'n bigint DEFAULT double_it(%'
  CREATE UNIQUE INDEX item_twice ON public.item USING btree (double_it(d))|t
CREATE INDEX ON item (app.twice(id))
  ERROR 42P17
ALTER TABLE item ADD bad bigint GENERATED ALWAYS AS (app.twice(id)) STORED
  ERROR 42P17
ALTER TABLE item ADD filled bigint DEFAULT app.twice(1)
SELECT filled FROM item
  1000
  1000
DROP FUNCTION double_it
  ERROR 2BP01
DROP FUNCTION double_it CASCADE
SELECT to_regclass('doubled'), to_regclass('item_twice'), to_regproc('with_default')
  NULL|NULL|NULL
INSERT INTO item (id) VALUES (60) RETURNING *
  60|NULL|NULL|1000
  INSERT 0 1
DROP TYPE mood
  ERROR 2BP01
DROP SCHEMA app
  ERROR 2BP01
DROP SCHEMA app CASCADE
DROP TYPE mood CASCADE
SELECT proname FROM pg_proc WHERE pronamespace::regnamespace::text IN ('public', 'app') ORDER BY 1
  lower
  run
  tabular
DROP FUNCTION missing(int)
  ERROR 42883
DROP FUNCTION IF EXISTS missing(int), other.missing, missing(no_type)
CREATE FUNCTION run(text) RETURNS int RETURN 1
DROP ROUTINE run
  ERROR 42725
ALTER FUNCTION run(text) RENAME TO run
  ERROR 42723
DROP FUNCTION run
BEGIN
CREATE FUNCTION undone() RETURNS int RETURN 1
SELECT undone()
  1
ROLLBACK
SELECT undone()
  ERROR 42883
-- A SET clause lasts for the call.
CREATE FUNCTION zone() RETURNS text LANGUAGE sql SET timezone = 'Asia/Tokyo' AS $$SELECT current_setting('timezone')$$
SELECT zone(), current_setting('timezone')
  Asia/Tokyo|UTC
CREATE FUNCTION set_zone(is_local bool) RETURNS text LANGUAGE sql SET timezone = 'Asia/Tokyo' AS $$SELECT set_config('app.other', 'kept', true); SELECT set_config('timezone', 'Europe/Paris', is_local)$$
BEGIN
SELECT set_zone(true)
  Europe/Paris
SELECT current_setting('timezone'), current_setting('app.other')
  UTC|kept
SELECT set_zone(false)
  Europe/Paris
COMMIT
SHOW timezone
  Europe/Paris
ALTER FUNCTION zone SET timezone FROM CURRENT SET app.level = 3 STABLE
RESET timezone
SELECT zone(), proconfig, provolatile FROM pg_proc WHERE proname = 'zone'
  Europe/Paris|{TimeZone=Europe/Paris,app.level=3}|s
ALTER FUNCTION zone RESET ALL
SELECT zone()
  UTC
ALTER FUNCTION zone SET no_such_setting = 1
  ERROR 42704
-- Privileges.
CREATE ROLE keeper
CREATE ROLE visitor
GRANT CREATE ON SCHEMA public TO keeper
SET ROLE keeper
CREATE TABLE secret AS SELECT 7 AS n
  SELECT 1
CREATE FUNCTION as_owner() RETURNS text LANGUAGE sql SECURITY DEFINER AS $$SELECT concat_ws(' ', current_user, session_user, n) FROM secret$$
CREATE FUNCTION as_caller() RETURNS int LANGUAGE sql AS 'SELECT n FROM secret'
CREATE FUNCTION switch_role() RETURNS text LANGUAGE sql SECURITY DEFINER AS $$SELECT set_config('role', 'visitor', false)$$
CREATE VIEW through_view AS SELECT as_owner()
GRANT SELECT ON through_view TO visitor
CREATE FUNCTION leak(int) RETURNS int LEAKPROOF RETURN 1
  ERROR 42501
CREATE FUNCTION unreadable() RETURNS int LANGUAGE sql AS 'SELECT id FROM item'
ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC
CREATE FUNCTION hidden() RETURNS int RETURN 1
SELECT as_caller()
  7
SET ROLE visitor
SELECT as_owner(), current_user
  keeper quorate 7|visitor
SELECT as_caller()
  ERROR 42501
SELECT switch_role()
  ERROR 42501
SELECT hidden()
  ERROR 42501
SELECT has_function_privilege('hidden()', 'execute'), has_function_privilege('keeper', 'hidden()', 'execute'), has_function_privilege('now()', 'execute')
  f|t|t
CREATE FUNCTION mine() RETURNS int RETURN 1
  ERROR 42501
DROP FUNCTION as_owner
  ERROR 42501
ALTER FUNCTION as_caller SECURITY DEFINER
  ERROR 42501
SET ROLE keeper
REVOKE ALL ON FUNCTION as_owner() FROM PUBLIC
GRANT EXECUTE ON FUNCTION hidden, as_caller TO visitor
GRANT SELECT ON FUNCTION hidden TO visitor
  ERROR 0LP01
ALTER FUNCTION hidden OWNER TO visitor
  ERROR 42501
SELECT proname, proacl FROM pg_proc WHERE proowner = 'keeper'::regrole ORDER BY 1
  as_caller|{=X/keeper,keeper=X/keeper,visitor=X/keeper}
  as_owner|{keeper=X/keeper}
  hidden|{keeper=X/keeper,visitor=X/keeper}
  switch_role|NULL
  unreadable|NULL
SELECT defaclobjtype, defaclacl FROM pg_default_acl
  f|{keeper=X/keeper}
SET ROLE visitor
SELECT hidden()
  1
SELECT * FROM through_view
  ERROR 42501
SET ROLE keeper
GRANT EXECUTE ON ALL PROCEDURES IN SCHEMA pg_temp_missing TO visitor
  ERROR 3F000
RESET ROLE
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO visitor
SET ROLE visitor
SELECT * FROM through_view
  keeper quorate 7
RESET ROLE
DROP ROLE visitor
  ERROR 2BP01
ALTER FUNCTION as_owner OWNER TO visitor
SELECT as_owner()
  ERROR 42501
DROP OWNED BY visitor CASCADE
DROP ROLE visitor
REASSIGN OWNED BY keeper TO quorate
DROP OWNED BY keeper
DROP ROLE keeper
SELECT as_caller()
  7
-- A printed call has the casts that select its overload, so that a dump restores it.
CREATE FUNCTION pick(n bigint, t text DEFAULT '') RETURNS int IMMUTABLE RETURN 1
CREATE TABLE picked (id int, d int DEFAULT pick(t => 'x', n => '1'))
CREATE INDEX picked_pick ON picked (pick(id))
CREATE FUNCTION pick(n int) RETURNS int IMMUTABLE RETURN 2
SELECT pg_get_indexdef('picked_pick'::regclass, 1, true)
  pick(id::bigint)
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'picked'::regclass
  pick(t => 'x'::text, n => '1'::bigint)
