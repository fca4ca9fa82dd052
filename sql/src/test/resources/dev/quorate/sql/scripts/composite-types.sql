-- Input, output and casts
CREATE TYPE amount AS (value numeric(8,2), currency varchar(3))
CREATE TYPE posting AS (account text, amount amount, tags text[], booked date)
CREATE TYPE amount AS (a int)
  ERROR 42710
CREATE TABLE amount (a int)
  ERROR 42P07
CREATE TYPE bad AS (a int, a text)
  ERROR 42701
CREATE TYPE bad AS (a record)
  ERROR 42P16
CREATE TYPE nothing AS ()
SELECT '(1.234,EUR)'::amount, ' (,"") '::amount, ROW(1, 'EURO')::amount, '()'::nothing
  (1.23,EUR)|(,"")|(1.00,EUR)|()
SELECT '(1,EURO)'::amount
  ERROR 22001
SELECT '(1)'::amount
  ERROR 22P02
SELECT '(1,a,b)'::amount
  ERROR 22P02
SELECT '(1,a) x'::amount
  ERROR 22P02
SELECT '(1,"a)'::amount
  ERROR 22P02
SELECT ROW(1)::amount
  ERROR 42846
SELECT ROW(true, 'a')::amount
  ERROR 42846
SELECT ROW('a "b"', ROW(1, 'USD'), '{x,"y z"}', '2027-01-02')::posting
  ("a ""b""","(1.00,USD)","{x,""y z""}",2027-01-02)
SELECT '("a ""b""","(1.00,USD)","{x,""y z""}",2027-01-02)'::posting = ROW('a "b"', ROW(1, 'USD'), '{x,"y z"}', '2027-01-02')::posting
  t
SELECT pg_typeof(ROW(1, 'a')::amount), pg_typeof(ARRAY[ROW(1, 'a')::amount]), ARRAY[(1, 'a'), NULL]::amount[], '(1,a)'::text::amount::text
  amount|amount[]|{"(1.00,a)",NULL}|(1.00,a)
SELECT ('(1,a)'::amount).*, ('(2,b)'::amount).currency, currency('(3,c)'::amount)
  1.00|a|b|c
SELECT ('(1,a)'::amount).missing
  ERROR 42703
SELECT '(1,a)'::amount::posting
  ERROR 42846
SELECT * FROM amount
  ERROR 42809
-- Columns, keys and assignment
CREATE TABLE entry (id int PRIMARY KEY, price amount UNIQUE, line posting, history amount[], CHECK ((price).value >= 0))
INSERT INTO entry VALUES (1, (1, 'EUR'), ('cash', (2, 'USD'), '{a}', '2027-01-01'), ARRAY[(1, 'A'), (2, 'B')]::amount[]), (2, '(,)', NULL, NULL), (3, NULL, NULL, '{"(3,C)"}')
  INSERT 0 3
INSERT INTO entry (id, price.value, price.currency, line.amount.value, history[2].currency) VALUES (4, 4, 'CHF', 5, 'X')
  INSERT 0 1
INSERT INTO entry (id, price, price.value) VALUES (5, NULL, 1)
  ERROR 42701
INSERT INTO entry (id, price.value) VALUES (5, DEFAULT)
  ERROR 0A000
INSERT INTO entry (id, price) VALUES (5, (1.001, 'EUR'))
  ERROR 23505
INSERT INTO entry (id, price) VALUES (5, (-1, 'EUR'))
  ERROR 23514
INSERT INTO entry (id, price) SELECT 5, ROW(5, 'GBP')::amount
  INSERT 0 1
SELECT * FROM entry ORDER BY price
  1|(1.00,EUR)|(cash,"(2.00,USD)",{a},2027-01-01)|{"(1.00,A)","(2.00,B)"}
  4|(4.00,CHF)|(,"(5.00,)",,)|[2:2]={"(,X)"}
  5|(5.00,GBP)|NULL|NULL
  2|(,)|NULL|NULL
  3|NULL|NULL|{"(3.00,C)"}
SELECT id, price IS NULL, price IS NOT NULL, price IS DISTINCT FROM NULL FROM entry ORDER BY id
  1|f|t|t
  2|t|f|t
  3|t|f|f
  4|f|t|t
  5|f|t|t
SELECT id FROM entry WHERE price IS NULL ORDER BY id
  2
  3
SELECT id FROM entry WHERE price > ROW(1, 'EUR')::amount ORDER BY price DESC
  2
  5
  4
SELECT id FROM entry WHERE price IN (ROW(4, 'CHF')::amount, '(5,GBP)'::amount) ORDER BY id
  4
  5
UPDATE entry SET price.value = (price).value + 10, line.amount.currency = 'JPY', line.tags[2] = 'b', history[1].value = 9 WHERE id = 1 RETURNING *
  1|(11.00,EUR)|(cash,"(2.00,JPY)","{a,b}",2027-01-01)|{"(9.00,A)","(2.00,B)"}
  UPDATE 1
UPDATE entry SET price.missing = 1
  ERROR 42703
UPDATE entry SET id.value = 1
  ERROR 42804
UPDATE entry SET price = NULL, price.value = 1
  ERROR 42601
SELECT h.* FROM entry, unnest(history) h ORDER BY 1, 2
  2.00|B
  3.00|C
  9.00|A
  NULL|X
SELECT price, count(*) FROM entry GROUP BY price ORDER BY 1
  (4.00,CHF)|1
  (5.00,GBP)|1
  (11.00,EUR)|1
  (,)|1
  NULL|1
SELECT to_jsonb(line), row_to_json(entry) FROM entry WHERE id = 1
  {"tags": ["a", "b"], "amount": {"value": 2.00, "currency": "JPY"}, "booked": "2027-01-01", "account": "cash"}|{"id":1,"price":{"value":11.00,"currency":"EUR"},"line":{"account":"cash","amount":{"value":2.00,"currency":"JPY"},"tags":["a","b"],"booked":"2027-01-01"},"history":[{"value":9.00,"currency":"A"},{"value":2.00,"currency":"B"}]}
CREATE INDEX ON entry (((price).currency))
SELECT id FROM entry WHERE (price).currency = 'CHF'
  4
CREATE TABLE keyed (key amount PRIMARY KEY)
INSERT INTO keyed VALUES ((1, 'b')), ((1, 'a')), ((1, NULL))
  INSERT 0 3
-- JSON
SELECT * FROM jsonb_populate_record(NULL::posting, '{"account": "a", "amount": {"value": 1.5}, "tags": ["x", null], "booked": "2027-02-03", "other": 1}')
  a|(1.50,)|{x,NULL}|2027-02-03
SELECT json_populate_record('(1,EUR)'::amount, '{"value": 7}'), jsonb_populate_record('(1,EUR)'::amount, '{"currency": null}'), jsonb_populate_record('(1,EUR)'::amount, NULL)
  (7.00,EUR)|(1.00,)|(1.00,EUR)
SELECT * FROM json_populate_recordset('(1,EUR)'::amount, '[{"value": 2}, {"currency": "USD"}]')
  2.00|EUR
  1.00|USD
SELECT jsonb_populate_record(NULL::amount, '[1]')
  ERROR 22023
SELECT jsonb_populate_record(1, '{}')
  ERROR 42804
SELECT * FROM jsonb_to_record('{"a": {"value": 1}, "b": [{"currency": "X"}]}') AS (a amount, b amount[])
  (1.00,)|{"(,X)"}
-- ALTER TYPE
ALTER TYPE amount ADD ATTRIBUTE rate int
SELECT price, history FROM entry ORDER BY id
  (11.00,EUR,)|{"(9.00,A,)","(2.00,B,)"}
  (,,)|NULL
  NULL|{"(3.00,C,)"}
  (4.00,CHF,)|[2:2]={"(,X,)"}
  (5.00,GBP,)|NULL
SELECT id FROM entry WHERE price = '(4,CHF,)'::amount
  4
SELECT * FROM keyed WHERE key = '(1,a,)'::amount
  (1.00,a,)
INSERT INTO keyed VALUES ((1, 'a', NULL))
  ERROR 23505
INSERT INTO keyed VALUES ((2, 'a', 3))
  INSERT 0 1
ALTER TYPE amount ALTER ATTRIBUTE rate TYPE text
  ERROR 0A000
ALTER TYPE amount ADD ATTRIBUTE self posting
  ERROR 42P16
ALTER TYPE posting DROP ATTRIBUTE account, ADD ATTRIBUTE note text
ALTER TYPE posting RENAME ATTRIBUTE booked TO day
UPDATE entry SET line.note = 'n' WHERE id = 1
  UPDATE 1
SELECT (line).* FROM entry WHERE id IN (1, 4) ORDER BY id
  (2.00,JPY,)|{a,b}|2027-01-01|n
  (5.00,,)|NULL|NULL|NULL
ALTER TYPE amount RENAME TO money_amount
CREATE SCHEMA other
ALTER TYPE money_amount SET SCHEMA other
COMMENT ON TYPE posting IS 'a line'
COMMENT ON COLUMN posting.note IS 'a note'
SELECT obj_description('posting'::regtype, 'pg_type'), col_description('posting'::regclass, 5)
  a line|a note
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'entry'::regclass AND attnum > 0 ORDER BY attnum
  id|integer
  price|other.money_amount
  line|posting
  history|other.money_amount[]
SELECT typname, typtype, typcategory, relkind FROM pg_type t LEFT JOIN pg_class c ON c.oid = typrelid WHERE typname IN ('posting', '_posting', 'entry', '_entry') ORDER BY 1
  _entry|b|A|NULL
  _posting|b|A|NULL
  entry|c|C|r
  posting|c|C|c
ALTER TABLE posting ADD COLUMN x int
  ERROR 42809
DROP TABLE posting
  ERROR 42809
DROP TYPE other.money_amount
  ERROR 2BP01
DROP TYPE other.money_amount CASCADE
SELECT * FROM entry ORDER BY id
  1|("{a,b}",2027-01-01,n)
  2|NULL
  3|NULL
  4|(,,)
  5|NULL
-- The row types of tables and views
CREATE TABLE account (id int, name text)
INSERT INTO account VALUES (1, 'a')
  INSERT 0 1
CREATE TABLE audit (old_row account, rows account[])
INSERT INTO audit SELECT account, ARRAY[account] FROM account
  INSERT 0 1
CREATE VIEW account_rows AS SELECT a, ROW(2, 'b')::account AS b FROM account a
SELECT pg_typeof(a), a, b, (a).name FROM account_rows
  account|(1,a)|(2,b)|a
ALTER TABLE account ADD COLUMN balance int DEFAULT 0
  ERROR 0A000
ALTER TABLE account ALTER COLUMN name TYPE int USING 1
  ERROR 0A000
ALTER TABLE account ADD COLUMN parent account
  ERROR 42P16
DROP VIEW account_rows
ALTER TABLE account DROP COLUMN id, ADD COLUMN balance int
ALTER TABLE account RENAME TO ledger
SELECT *, pg_typeof(old_row), pg_typeof(rows) FROM audit
  (a,)|{"(a,)"}|ledger|ledger[]
DROP TYPE ledger
  ERROR 2BP01
DROP TABLE ledger
  ERROR 2BP01
DROP TABLE ledger CASCADE
SELECT count(*) FROM pg_attribute WHERE attrelid = 'audit'::regclass AND attnum > 0 AND NOT attisdropped
  0
CREATE TEMPORARY TABLE scratch (a int, line posting)
CREATE TEMPORARY TABLE scratch_rows (old_row scratch)
INSERT INTO scratch_rows VALUES ('(1,"({a},,n)")')
  INSERT 0 1
SELECT ((old_row).line).note FROM scratch_rows
  n
CREATE FUNCTION get_postings() RETURNS SETOF posting LANGUAGE sql AS $$ SELECT '({a},,n)'::posting $$
SELECT pg_typeof(p), p, p IN ('({a},,n)', ROW(NULL, NULL, NULL)::posting) FROM get_postings() p
  posting|({a},,n)|t
-- Binary output
SELECT int4send(1), record_send(ROW(1, 'a'::text, NULL::int)), range_send(int4range(1, 3)), array_send(ARRAY[1])
  \x00000001|\x0000000300000017000000040000000100000019000000016100000017ffffffff|\x0200000004000000010000000400000003|\x00000001000000000000001700000001000000010000000400000001
