-- A constant default is printed as its value, whatever its spelling was.
CREATE TABLE flag (a bool DEFAULT 'False', b bool DEFAULT 'n'::bool, c bool DEFAULT true::bool, d bool DEFAULT CAST('no' AS bool), e bool DEFAULT 't')
SELECT attname, pg_get_expr(adbin, adrelid) FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum WHERE adrelid = 'flag'::regclass ORDER BY adnum
  a|false
  b|false
  c|true
  d|false
  e|true
CREATE TABLE amount (a float8 DEFAULT 1.0e-05, b int DEFAULT 0::integer, c int DEFAULT ' 07', d bigint DEFAULT '7', e int DEFAULT '-1', f numeric DEFAULT '1.50', g numeric(5, 1) DEFAULT '1.55', h float8 DEFAULT '1e2', i numeric DEFAULT 1e3, j numeric DEFAULT '5', k numeric DEFAULT .5, l numeric DEFAULT 1.5::numeric, m numeric DEFAULT -1e-2, n numeric DEFAULT 'nan')
SELECT attname, pg_get_expr(adbin, adrelid) FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum WHERE adrelid = 'amount'::regclass ORDER BY adnum
  a|0.000010
  b|0
  c|7
  d|'7'::bigint
  e|'-1'::integer
  f|1.50
  g|1.55
  h|'100'::double precision
  i|'1000'::numeric
  j|'5'::numeric
  k|0.5
  l|1.5
  m|'-0.01'::numeric
  n|'NaN'::numeric
CREATE TABLE document (a uuid DEFAULT 'A0EEBC999C0B4EF8BB6D6BB9BD380A11', b jsonb DEFAULT '{"b":1,"a":2}', c json DEFAULT '{"b":1}', d int[] DEFAULT '{ 1, 2}', e bytea DEFAULT 'ab', f varchar(3) DEFAULT 'a', g bool[] DEFAULT '{no}', h cidr DEFAULT '10.1.0.0/16')
SELECT attname, pg_get_expr(adbin, adrelid) FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum WHERE adrelid = 'document'::regclass ORDER BY adnum
  a|'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::uuid
  b|'{"a": 2, "b": 1}'::jsonb
  c|'{"b":1}'::json
  d|'{1,2}'::integer[]
  e|'\x6162'::bytea
  f|'a'::character varying
  g|'{f}'::boolean[]
  h|'10.1.0.0/16'::cidr
CREATE TABLE period (a interval DEFAULT '24 hours', b interval DEFAULT '1 day', c interval DEFAULT '-1 day 2 hours')
SELECT attname, pg_get_expr(adbin, adrelid) FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum WHERE adrelid = 'period'::regclass ORDER BY adnum
  a|'24:00:00'::interval
  b|'1 day'::interval
  c|'-1 days +02:00:00'::interval
SET IntervalStyle = iso_8601
SELECT attname, pg_get_expr(adbin, adrelid) FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum WHERE adrelid = 'period'::regclass ORDER BY adnum
  a|'PT24H'::interval
  b|'P1D'::interval
  c|'P-1DT2H'::interval
RESET IntervalStyle
-- The fields of an interval column give a literal its units.
CREATE TABLE plan (a interval day DEFAULT '30', b interval minute to second DEFAULT '1:30', c interval day to hour DEFAULT '1 2', d interval(1) DEFAULT '1.26', e interval day DEFAULT '30'::interval, f interval day[] DEFAULT '{30}', g interval day GENERATED ALWAYS AS ('30') STORED, h interval day DEFAULT '30'::interval hour)
SELECT attname, pg_get_expr(adbin, adrelid) FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum WHERE adrelid = 'plan'::regclass ORDER BY adnum
  a|'30 days'::interval day
  b|'00:01:30'::interval minute to second
  c|'1 day 02:00:00'::interval day to hour
  d|'00:00:01.3'::interval(1)
  e|'00:00:30'::interval
  f|'{00:00:30}'::interval[]
  g|'30 days'::interval day
  h|'30:00:00'::interval hour
ALTER TABLE plan ALTER a TYPE interval hour
INSERT INTO plan DEFAULT VALUES RETURNING *
  30 days|00:01:30|1 day 02:00:00|00:00:01.3|00:00:00|{00:00:00}|30 days|00:00:00
  INSERT 0 1
