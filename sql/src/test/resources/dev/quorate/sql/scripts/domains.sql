-- Casts and expressions
CREATE DOMAIN positive AS int CHECK (VALUE > 0)
CREATE DOMAIN small_positive AS positive CONSTRAINT small CHECK (VALUE < 10) DEFAULT 5
CREATE DOMAIN code varchar(3) NOT NULL DEFAULT 'EUR' CHECK (VALUE = upper(VALUE))
CREATE DOMAIN positive AS int
  ERROR 42710
CREATE DOMAIN bad AS anyelement
  ERROR 42804
CREATE DOMAIN bad AS int CHECK (other > 0)
  ERROR 42703
CREATE DOMAIN bad AS int CHECK (VALUE)
  ERROR 42804
CREATE DOMAIN bad AS int UNIQUE
  ERROR 42601
SELECT 1::positive, '2'::small_positive, NULL::positive, 'USDX'::code, pg_typeof(1::positive), pg_typeof(1::positive + 1), -(1::positive)
  1|2|NULL|USD|positive|integer|-1
SELECT 0::positive
  ERROR 23514
SELECT 0::small_positive
  ERROR 23514
SELECT 10::positive::small_positive
  ERROR 23514
SELECT NULL::code
  ERROR 23502
SELECT 'eur'::text::code
  ERROR 23514
SELECT 1::positive(3)
  ERROR 42601
SELECT pg_typeof(coalesce(1::positive, 2::positive)), pg_typeof(coalesce(1::positive, -2)), pg_typeof(CASE WHEN true THEN 1::positive END), pg_typeof(ARRAY[1::positive])
  positive|integer|integer|positive[]
SELECT 1::positive UNION SELECT -1 ORDER BY 1
  -1
  1
SELECT 1::positive IN (-1, 1), 1::positive = ANY ('{-1}'), 1 = ANY ('{1}'::positive[])
  t|f|t
SELECT '{1,0}'::positive[]
  ERROR 23514
SELECT ARRAY[1, 0]::positive[]
  ERROR 23514
SELECT '{1,0}'::int[]::positive[]
  ERROR 23514
SELECT '{A,NULL}'::code[]
  ERROR 23502
SELECT '{A,NULL}'::text[]::code[]
  ERROR 23502
SELECT '{1,2}'::positive[] || -1, array_agg(x::positive), pg_typeof(array_agg(x::positive)) FROM generate_series(1, 2) x
  {1,2,-1}|{1,2}|positive[]
CREATE TYPE side AS ENUM ('debit', 'credit')
CREATE DOMAIN debit_side AS side CHECK (VALUE = 'debit')
SELECT 'credit'::debit_side
  ERROR 23514
-- Every way to write a column
CREATE TABLE parent (id int PRIMARY KEY, currency text UNIQUE)
CREATE TABLE item (id positive PRIMARY KEY REFERENCES parent ON UPDATE CASCADE, size small_positive, currency code REFERENCES parent (currency) ON DELETE SET NULL, sizes positive[], twice small_positive GENERATED ALWAYS AS (size * 2 - 1) STORED)
INSERT INTO parent VALUES (1, 'ABC'), (2, 'USD'), (3, 'EUR')
  INSERT 0 3
INSERT INTO item (id) VALUES (1) RETURNING *
  1|5|EUR|NULL|9
  INSERT 0 1
INSERT INTO item (id) VALUES (0)
  ERROR 23514
INSERT INTO item (id, currency) VALUES (2, NULL)
  ERROR 23502
INSERT INTO item (id, currency) VALUES (2, 'USDX')
  ERROR 22001
INSERT INTO item (id, size) SELECT 2, 6
  ERROR 23514
INSERT INTO item (id, sizes[1]) VALUES (2, 0)
  ERROR 23514
INSERT INTO item (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET size = item.size - 5
  ERROR 23514
MERGE INTO item USING parent ON parent.id = item.id WHEN MATCHED THEN UPDATE SET currency = lower(item.currency)
  ERROR 23514
UPDATE item SET size = size - 5
  ERROR 23514
UPDATE item SET (size, currency) = (SELECT 1, NULL::text)
  ERROR 23502
UPDATE item SET sizes[1] = 0
  ERROR 23514
UPDATE parent SET id = -1 WHERE id = 1
  ERROR 23514
DELETE FROM parent WHERE id = 3
  ERROR 23502
SELECT id FROM item WHERE id = 1 AND id > -5 AND currency <> 'lower case'
  1
ALTER TABLE item ADD COLUMN other code DEFAULT NULL
  ERROR 23502
ALTER TABLE item ADD COLUMN other code
ALTER TABLE parent ALTER COLUMN id TYPE small_positive
ALTER TABLE parent ADD COLUMN balance int DEFAULT 0
ALTER TABLE parent ALTER COLUMN balance TYPE positive
  ERROR 23514
CREATE TABLE copied AS SELECT id, other FROM item
  SELECT 1
INSERT INTO copied VALUES (0, 'A')
  ERROR 23514
SELECT * FROM jsonb_populate_record(NULL::copied, '{"id": 1}')
  ERROR 23502
SELECT '(0,A)'::copied
  ERROR 23514
SELECT '(1,)'::copied
  ERROR 23502
SELECT ROW(1, NULL)::copied
  ERROR 23502
SELECT column_name, data_type, domain_name, is_nullable, character_maximum_length FROM information_schema.columns WHERE table_name = 'copied' ORDER BY ordinal_position
  id|integer|positive|YES|NULL
  other|character varying|code|NO|3
-- Domains over arrays and composite types
CREATE TYPE span AS (low int, high int)
CREATE DOMAIN ordered_span AS span CHECK ((VALUE).low <= (VALUE).high)
CREATE DOMAIN pair AS int[] CHECK (cardinality(VALUE) = 2)
CREATE TABLE shape (span ordered_span, spans ordered_span[], pair pair, pairs pair[])
INSERT INTO shape VALUES ((1, 2), ARRAY[(1, 2)]::ordered_span[], '{1,2}', '{"{1,2}","{3,4}"}')
  INSERT 0 1
INSERT INTO shape (span) VALUES ((2, 1))
  ERROR 23514
INSERT INTO shape (pair[1], pair[2]) VALUES (5, 6)
  INSERT 0 1
UPDATE shape SET span.low = 5
  ERROR 23514
UPDATE shape SET span.low = 5, span.high = 6
  UPDATE 2
UPDATE shape SET spans[1].low = 5 WHERE spans IS NOT NULL
  ERROR 23514
UPDATE shape SET pair[3] = 1
  ERROR 23514
SELECT *, (span).high, pair[2], (pairs[2])[1], pair || 1 FROM shape ORDER BY pair
  ERROR 42702
-- ALTER DOMAIN
CREATE DOMAIN quantity AS int
CREATE DOMAIN nested_quantity AS quantity
CREATE TABLE stock (a quantity, b nested_quantity)
INSERT INTO stock VALUES (1, 20), (2, NULL)
  INSERT 0 2
ALTER DOMAIN quantity SET NOT NULL
  ERROR 23502
ALTER DOMAIN quantity ADD CHECK (VALUE < 10)
  ERROR 23514
ALTER DOMAIN quantity ADD CHECK (VALUE < 10) NOT VALID
INSERT INTO stock VALUES (1, 20)
  ERROR 23514
ALTER DOMAIN quantity VALIDATE CONSTRAINT quantity_check
  ERROR 23514
UPDATE stock SET b = 3
  UPDATE 2
ALTER DOMAIN quantity VALIDATE CONSTRAINT quantity_check
ALTER DOMAIN quantity SET NOT NULL
INSERT INTO stock (b) VALUES (1)
  ERROR 23502
ALTER DOMAIN quantity SET DEFAULT 7
INSERT INTO stock (b) VALUES (1) RETURNING a
  7
  INSERT 0 1
ALTER DOMAIN quantity RENAME CONSTRAINT quantity_check TO below_ten
COMMENT ON CONSTRAINT below_ten ON DOMAIN quantity IS 'limit'
SELECT conname, pg_get_constraintdef(oid), conrelid, conkey, obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE contypid = 'quantity'::regtype
  below_ten|CHECK ((VALUE < 10))|0|NULL|limit
SELECT typtype, typcategory, format_type(typbasetype, typtypmod), typnotnull, typdefault FROM pg_type WHERE typname IN ('code', 'quantity') ORDER BY typname
  d|S|character varying(3)|t|'EUR'::character varying
  d|N|integer|t|7
ALTER DOMAIN quantity DROP CONSTRAINT missing
  ERROR 42704
ALTER DOMAIN quantity DROP CONSTRAINT below_ten
ALTER DOMAIN quantity DROP NOT NULL
ALTER DOMAIN quantity DROP DEFAULT
INSERT INTO stock (b) VALUES (100) RETURNING *
  NULL|100
  INSERT 0 1
ALTER DOMAIN positive ADD CHECK (VALUE < 1000)
  ERROR 0A000
ALTER DOMAIN side SET NOT NULL
  ERROR 42809
CREATE VIEW quantities AS SELECT a, 1::quantity AS one FROM stock
CREATE DOMAIN checked AS int CHECK (VALUE::quantity > 0)
ALTER DOMAIN quantity RENAME TO units
SELECT pg_typeof(a), pg_typeof(one), 1::checked FROM quantities LIMIT 1
  units|units|1
DROP DOMAIN side
  ERROR 42809
DROP DOMAIN units
  ERROR 2BP01
DROP DOMAIN units CASCADE
SELECT 0::checked
  0
SELECT 1::nested_quantity
  ERROR 42704
DROP DOMAIN IF EXISTS units
-- Checks that call routines
CREATE TABLE known_code (code text)
INSERT INTO known_code VALUES ('a')
  INSERT 0 1
CREATE FUNCTION is_known(text) RETURNS boolean LANGUAGE sql STABLE AS 'SELECT EXISTS (SELECT FROM known_code WHERE code = $1)'
CREATE DOMAIN checked_code AS text CHECK (is_known(VALUE))
SELECT 'a'::checked_code, '{a}'::checked_code[]
  a|{a}
SELECT '{a,b}'::checked_code[]
  ERROR 23514
-- Slices
CREATE DOMAIN short_list AS int[] CHECK (cardinality(VALUE) < 5)
CREATE TABLE sliced (list short_list, grid int[])
INSERT INTO sliced (list[1:2], grid) VALUES ('{1,2}', '{{1,2},{3,4}}')
  INSERT 0 1
UPDATE sliced SET list[2:3] = '{7,8}', grid[2:2][:] = '{{5,6}}' RETURNING *
  {1,7,8}|{{1,2},{5,6}}
  UPDATE 1
UPDATE sliced SET list[:2] = '{0,0}', grid[1][2:] = '{9}' RETURNING *
  {0,0,8}|{{1,9},{5,6}}
  UPDATE 1
UPDATE sliced SET list[4:5] = '{1,1}'
  ERROR 23514
UPDATE sliced SET list[1:3] = '{1}'
  ERROR 2202E
UPDATE sliced SET list[3:1] = '{1}'
  ERROR 2202E
UPDATE sliced SET grid[2:3][1:2] = '{{1,1},{1,1}}'
  ERROR 2202E
UPDATE sliced SET list[1:2] = NULL RETURNING *
  {0,0,8}|{{1,9},{5,6}}
  UPDATE 1
