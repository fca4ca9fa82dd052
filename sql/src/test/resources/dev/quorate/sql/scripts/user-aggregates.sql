-- User-defined aggregates
CREATE TABLE sale (region text, amount int, attributes jsonb)
INSERT INTO sale VALUES ('east', NULL, '{"a": 1}'), ('east', 2, '{"b": 2}'), ('east', 4, NULL), ('west', 5, '{"a": 3}')
  INSERT 0 4
CREATE AGGREGATE merge_objects(jsonb) (sfunc = jsonb_concat, stype = jsonb, initcond = '{}')
CREATE FUNCTION keep_first(anyelement, anyelement) RETURNS anyelement STRICT IMMUTABLE LANGUAGE sql AS 'SELECT $1'
CREATE AGGREGATE first(anyelement) (sfunc = keep_first, stype = anyelement, parallel = safe)
CREATE FUNCTION add_sample(state numeric[], value int) RETURNS numeric[] LANGUAGE plpgsql AS $$ BEGIN RETURN ARRAY[state[1] + coalesce(value, 0), state[2] + 1]; END $$
CREATE FUNCTION divide_sum(state numeric[]) RETURNS numeric RETURN round(state[1] / nullif(state[2], 0), 2)
CREATE AGGREGATE mean (basetype = int, sfunc = public.add_sample, stype = numeric[], finalfunc = divide_sum, initcond = '{0,0}')
CREATE AGGREGATE collect(anycompatible) (sfunc = array_append, stype = anycompatiblearray)
CREATE FUNCTION add_one(bigint) RETURNS bigint RETURN $1 + 1
CREATE AGGREGATE row_total(*) (sfunc = add_one, stype = bigint, initcond = 0)
SELECT region, merge_objects(attributes), first(amount ORDER BY amount DESC), mean(amount), collect(amount), row_total(*) FROM sale GROUP BY 1 ORDER BY 1
  east|{"a": 1, "b": 2}|4|2.00|{NULL,2,4}|3
  west|{"a": 3}|5|5.00|{5}|1
SELECT merge_objects(attributes), first(region), mean(amount), row_total(*) FROM sale WHERE false
  {}|NULL|NULL|0
SELECT collect(DISTINCT region), mean(amount) FILTER (WHERE amount > 2) FROM sale
  {east,west}|4.50
SELECT amount, mean(amount) OVER (ORDER BY amount ROWS 1 PRECEDING) FROM sale ORDER BY 1
  2|2.00
  4|3.00
  5|4.50
  NULL|2.50
SELECT mean(n % 3), first(n) FROM generate_series(1, 3000) n
  1.00|1
CREATE VIEW summary AS SELECT mean(amount) FROM sale
ALTER FUNCTION add_sample RENAME TO accumulate
ALTER AGGREGATE mean(int) RENAME TO average
SELECT * FROM summary
  2.75
SELECT aggtransfn, aggfinalfn, aggtranstype::regtype, agginitval, prokind FROM pg_aggregate JOIN pg_proc ON oid = aggfnoid WHERE proname = 'average'
  accumulate|divide_sum|numeric[]|{0,0}|a
DROP FUNCTION accumulate
  ERROR 2BP01
DROP AGGREGATE average(int)
  ERROR 2BP01
DROP FUNCTION average(int)
  ERROR 42809
DROP AGGREGATE add_one(bigint)
  ERROR 42809
DROP FUNCTION divide_sum CASCADE
SELECT to_regclass('summary')
  NULL
CREATE AGGREGATE refused(int) (stype = int)
  ERROR 42P13
CREATE AGGREGATE refused(int) (sfunc = missing, stype = int)
  ERROR 42883
CREATE AGGREGATE refused(text) (sfunc = strpos, stype = text)
  ERROR 42804
CREATE AGGREGATE refused(*) (sfunc = add_one, stype = bigint, initcond = 'x')
  ERROR 22P02
CREATE ROLE reader IN ROLE pg_read_all_data
REVOKE EXECUTE ON FUNCTION row_total() FROM PUBLIC
SET ROLE reader
SELECT row_total(*) FROM sale
  ERROR 42501
RESET ROLE
-- A dump repeats the grants on built-in functions.
GRANT ALL ON FUNCTION pg_catalog.gen_random_uuid() TO PUBLIC
-- A frame whose start moves uses the moving form, unless an input is volatile
CREATE FUNCTION trace_plain(text, int) RETURNS text STRICT RETURN $1 || '*' || $2
CREATE FUNCTION trace_add(text[], int) RETURNS text[] STRICT RETURN $1 || ('+' || $2)
CREATE FUNCTION trace_remove(text[], int) RETURNS text[] STRICT RETURN CASE WHEN $2 <> 4 THEN $1 || ('-' || $2) END
CREATE FUNCTION trace_result(text[]) RETURNS text RETURN array_to_string($1, '')
CREATE AGGREGATE trace(int) (sfunc = trace_plain, stype = text, initcond = '', msfunc = trace_add, minvfunc = trace_remove, mstype = text[], mfinalfunc = trace_result, minitcond = '{m}')
SELECT trace(v) OVER (ORDER BY n ROWS 1 PRECEDING), trace(v) OVER (ORDER BY n), trace(v + (random() * 0)::int) OVER (ORDER BY n ROWS 1 PRECEDING), trace(v) FILTER (WHERE n <> 2) OVER (ORDER BY n ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING) FROM unnest('{1,2,3,NULL,4,5,6,NULL,NULL,7}'::int[]) WITH ORDINALITY u (v, n) ORDER BY n
  m+1|*1|*1|m+3
  m+1+2|*1*2|*1*2|m+3
  m+1+2-1+3|*1*2*3|*2*3|m+4
  m+1+2-1+3-2|*1*2*3|*3|m+4+5
  m+4|*1*2*3*4|*4|m+5+6
  m+4+5|*1*2*3*4*5|*4*5|m+5+6-5
  m+5+6|*1*2*3*4*5*6|*5*6|m
  m+5+6-5|*1*2*3*4*5*6|*6|m+7
  m|*1*2*3*4*5*6||m+7
  m+7|*1*2*3*4*5*6*7|*7|m
SELECT aggmtransfn, aggminvtransfn, aggmfinalfn, aggmtranstype::regtype, aggminitval FROM pg_aggregate WHERE aggfnoid = 'trace'::regproc
  trace_add|trace_remove|trace_result|text[]|{m}
CREATE FUNCTION add_integers(int, int) RETURNS int STRICT RETURN $1 + $2
CREATE FUNCTION subtract_integers(int, int) RETURNS int STRICT RETURN $1 - $2
CREATE AGGREGATE moving_sum(int) (sfunc = add_integers, stype = int, msfunc = add_integers, minvfunc = subtract_integers, mstype = int)
SELECT moving_sum(v) OVER (ORDER BY n ROWS 1 PRECEDING) FROM unnest('{NULL,1,2,NULL,NULL,3}'::int[]) WITH ORDINALITY u (v, n) ORDER BY n
  NULL
  1
  3
  2
  NULL
  3
DROP FUNCTION trace_remove
  ERROR 2BP01
CREATE AGGREGATE invalid(int) (sfunc = add_integers, stype = int, msfunc = add_integers, mstype = int)
  ERROR 42P13
CREATE AGGREGATE invalid(int) (sfunc = add_integers, stype = int, msfunc = add_integers, minvfunc = subtract_integers)
  ERROR 42P13
CREATE AGGREGATE invalid(int) (sfunc = add_integers, stype = int, msfunc = trace_add, minvfunc = trace_remove, mstype = text[], minitcond = '{}')
  ERROR 42P13
CREATE AGGREGATE invalid(int) (sfunc = add_integers, stype = int, msfunc = add_integers, minvfunc = missing, mstype = int)
  ERROR 42883
