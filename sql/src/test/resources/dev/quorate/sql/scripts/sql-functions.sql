-- Bodies, results and parameters of functions in the language SQL.
CREATE TABLE account (id int PRIMARY KEY, owner text, balance numeric(10,2) NOT NULL DEFAULT 0)
INSERT INTO account VALUES (1, 'ann', 10), (2, 'bob', 20), (3, NULL, 30)
  INSERT 0 3
CREATE FUNCTION add(a int, b int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT a + $2'
SELECT add(1, 2), add(b => 1, a => 5), add(NULL, 1), public.add(id, id) FROM account ORDER BY id
  3|6|NULL|2
  3|6|NULL|4
  3|6|NULL|6
SELECT add(1)
  ERROR 42883
SELECT add(a => 1, a => 2)
  ERROR 42601
SELECT add(1, a => 2)
  ERROR 42883
SELECT add(1.5, 2)
  ERROR 42883
SELECT add(*)
  ERROR 42883
SELECT add(1, 2) OVER ()
  ERROR 42809
SELECT * FROM add(1, 2) WITH ORDINALITY
  3|1
CREATE FUNCTION add(x int, y int) RETURNS int LANGUAGE sql AS 'SELECT 1'
  ERROR 42723
CREATE OR REPLACE FUNCTION add(x int, b int) RETURNS int LANGUAGE sql AS 'SELECT 1'
  ERROR 42P13
CREATE OR REPLACE FUNCTION add(a int, b int) RETURNS bigint LANGUAGE sql AS 'SELECT 1'
  ERROR 42P13
CREATE OR REPLACE FUNCTION add(a int, b int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT add.a + b + 100'
SELECT add(1, 2)
  103
CREATE FUNCTION deposit(id int, amount numeric) RETURNS numeric LANGUAGE sql AS 'UPDATE account SET balance = balance + amount WHERE id = deposit.id; SELECT balance FROM account WHERE id = $1'
SELECT deposit(1, 5), deposit(1, 5), (SELECT balance FROM account WHERE id = 1)
  15.00|20.00|10.00
SELECT id, balance, deposit(id % 3 + 1, 1) FROM account ORDER BY id
  1|20.00|21.00
  2|20.00|31.00
  3|30.00|21.00
SELECT deposit(9, 1)
  NULL
SELECT deposit(1, NULL)
  ERROR 23502
BEGIN READ ONLY
SELECT deposit(1, 1)
  ERROR 25006
ROLLBACK
-- A STABLE function sees what its calling statement sees, and a VOLATILE one its writes too.
CREATE FUNCTION stable_total() RETURNS numeric LANGUAGE sql STABLE AS 'SELECT sum(balance) FROM account'
CREATE FUNCTION volatile_total() RETURNS numeric LANGUAGE sql AS 'SELECT sum(balance) FROM account'
INSERT INTO account VALUES (4, 'cy', 1), (5, 'di', 1) RETURNING stable_total(), volatile_total()
  73.00|74.00
  73.00|75.00
  INSERT 0 2
CREATE FUNCTION stable_write() RETURNS int LANGUAGE sql STABLE AS 'DELETE FROM account RETURNING id'
SELECT stable_write()
  ERROR 0A000
CREATE FUNCTION stable_lock() RETURNS int LANGUAGE sql STABLE AS 'SELECT id FROM account FOR UPDATE'
SELECT stable_lock()
  ERROR 0A000
CREATE FUNCTION indirect_write() RETURNS numeric LANGUAGE sql STABLE AS 'SELECT deposit(4, 1)'
SELECT indirect_write()
  2.00
CREATE FUNCTION first_id() RETURNS int LANGUAGE sql AS 'SELECT 6 / (2 - n) FROM generate_series(1, 3) n'
SELECT first_id()
  6
CREATE FUNCTION touch_all() RETURNS int LANGUAGE sql AS 'UPDATE account SET balance = 7 WHERE id > 3 RETURNING 1'
SELECT touch_all()
  1
SELECT balance FROM account WHERE id > 3
  7.00
  7.00
CREATE FUNCTION strict_one(int) RETURNS int LANGUAGE sql STRICT AS 'SELECT 1'
SELECT strict_one(NULL), strict_one(2)
  NULL|1
CREATE FUNCTION do_nothing() RETURNS void LANGUAGE sql AS ''
SELECT do_nothing() IS NULL
  t
-- Sets and output parameters.
CREATE FUNCTION ids(minimum int DEFAULT 4) RETURNS SETOF bigint LANGUAGE sql STRICT AS 'SELECT id FROM account WHERE id >= minimum ORDER BY id'
SELECT ids(), ids(5)
  4|5
  5|NULL
SELECT * FROM ids(NULL)
SELECT a.id, n FROM account a, ids(a.id + 3) n ORDER BY 1, 2
  1|4
  1|5
  2|5
CREATE FUNCTION owners(OUT id int, OUT text) RETURNS SETOF record LANGUAGE sql AS 'SELECT id, owner FROM account WHERE id < 4 ORDER BY id'
SELECT id, column2 FROM owners()
  1|ann
  2|bob
  3|NULL
SELECT owners(), (owners()).id
  (1,ann)|1
  (2,bob)|2
  (3,)|3
SELECT * FROM owners() AS t(a int, b text)
  ERROR 42601
CREATE FUNCTION balances(minimum numeric) RETURNS TABLE (id int, doubled numeric) LANGUAGE sql AS 'SELECT id, balance * 2 FROM account WHERE balance > minimum ORDER BY id'
SELECT * FROM balances(21)
  3|62.00
CREATE FUNCTION swap(INOUT a int, INOUT b int) LANGUAGE sql AS 'SELECT b, a'
SELECT swap(1, 2), * FROM swap(3, 4)
  (2,1)|4|3
CREATE FUNCTION named_result(OUT answer int) LANGUAGE sql AS 'SELECT 42'
SELECT answer, t FROM named_result() t
  42|42
CREATE FUNCTION any_row() RETURNS record LANGUAGE sql AS 'SELECT 1, ''x''::text'
SELECT any_row()
  (1,x)
SELECT * FROM any_row()
  ERROR 42601
SELECT * FROM any_row() AS t(a bigint, b text)
  1|x
SELECT * FROM any_row() AS t(a int)
  ERROR 42P13
SELECT * FROM add(1, 2) AS t(a int)
  ERROR 42601
CREATE FUNCTION many(n int) RETURNS TABLE (i int, t text) LANGUAGE sql AS 'SELECT i, repeat(''x'', 100) FROM generate_series(1, n) i'
SET work_mem = '64kB'
SELECT count(*), sum(i), sum(length(t)) FROM many(20000)
  20000|200010000|2000000
RESET work_mem
-- Overloads.
CREATE FUNCTION kind(int) RETURNS text LANGUAGE sql AS $$SELECT 'int'$$
CREATE FUNCTION kind(text) RETURNS text LANGUAGE sql AS $$SELECT 'text'$$
CREATE FUNCTION kind(VARIADIC numeric[]) RETURNS text LANGUAGE sql AS $$SELECT 'variadic ' || $1::text$$
CREATE FUNCTION kind(numeric) RETURNS text LANGUAGE sql AS $$SELECT 'numeric'$$
SELECT kind(1), kind('a'), kind(1.5), kind(1, 2.5), kind(VARIADIC ARRAY[1.0]), kind(1::smallint)
  ERROR 42725
SELECT kind()
  ERROR 42883
CREATE FUNCTION kind(int, int DEFAULT 0) RETURNS text LANGUAGE sql AS $$SELECT 'default'$$
SELECT kind(1)
  ERROR 42725
SELECT kind(1, 2)
  default
CREATE FUNCTION lower(int) RETURNS text LANGUAGE sql AS $$SELECT 'own int'$$
CREATE FUNCTION lower(text) RETURNS text LANGUAGE sql AS $$SELECT 'own text'$$
SELECT lower(1), lower('A'), public.lower('A')
  own int|a|own text
SET search_path = public, pg_catalog
SELECT lower('A'), pg_catalog.lower('A')
  own text|a
RESET search_path
CREATE FUNCTION pair(a anyelement, b anyelement DEFAULT NULL) RETURNS anyarray LANGUAGE sql AS 'SELECT ARRAY[a, b]'
SELECT pair(1, 2), pair('a'::text), pg_typeof(pair(1.5, '2'))
  {1,2}|{a,NULL}|numeric[]
SELECT pair(1, 2.5)
  ERROR 42883
SELECT pair('a', 'b')
  ERROR 42804
CREATE FUNCTION least_of(VARIADIC anycompatiblearray) RETURNS anycompatible LANGUAGE sql AS 'SELECT min(x) FROM unnest($1) x'
SELECT least_of(3, 2.5, 4), least_of('b', 'a')
  2.5|a
CREATE FUNCTION duplicate(v anyelement, OUT a anyelement, OUT b anyarray) LANGUAGE sql AS 'SELECT v, ARRAY[v, v]'
SELECT * FROM duplicate(date '2027-01-09')
  2027-01-09|{2027-01-09,2027-01-09}
CREATE FUNCTION defaults(a int, b text = 'b', c date DEFAULT '2027-01-02', VARIADIC d int[] DEFAULT '{}') RETURNS text LANGUAGE sql AS 'SELECT concat_ws(''/'', a, b, c, d)'
SELECT defaults(1), defaults(1, 'x'), defaults(1, 'x', NULL, 4, 5)
  1/b/2027-01-02/{}|1/x/2027-01-02/{}|1/x/{4,5}
CREATE FUNCTION factorial_of(n int) RETURNS numeric LANGUAGE sql AS 'SELECT CASE WHEN n < 2 THEN 1 ELSE n * factorial_of(n - 1) END'
SELECT factorial_of(20)
  2432902008176640000
CREATE FUNCTION endless(n int) RETURNS int LANGUAGE sql AS 'SELECT endless(n + 1) FROM account LIMIT 1'
SELECT endless(1)
  ERROR 54001
-- Standard bodies.
CREATE FUNCTION triple(n int) RETURNS int IMMUTABLE RETURN n * 3
CREATE FUNCTION open_account(new_id int) RETURNS numeric BEGIN ATOMIC INSERT INTO account VALUES (new_id, upper('ed'), triple(new_id)); SELECT balance FROM account WHERE id = new_id; END
SET search_path = ''
SELECT public.open_account(6)
  18.00
RESET search_path
DROP FUNCTION triple
  ERROR 2BP01
DROP TABLE account
  ERROR 2BP01
CREATE FUNCTION bad(anyelement) RETURNS int RETURN 1
  ERROR 42P13
CREATE FUNCTION bad() RETURNS int RETURN missing
  ERROR 42703
CREATE FUNCTION bad() RETURNS int BEGIN ATOMIC CREATE TABLE t (); END
  ERROR 0A000
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT 1' RETURN 1
  ERROR 42P13
-- Invalid definitions.
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT now()'
  ERROR 42P13
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT 1, 2'
  ERROR 42P13
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'DELETE FROM account'
  ERROR 42P13
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS ''
  ERROR 42P13
CREATE FUNCTION bad(int) RETURNS int LANGUAGE sql AS 'SELECT $2'
  ERROR 42P02
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'not sql'
  ERROR 42601
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT 1 FROM missing'
  ERROR 42P01
CREATE FUNCTION bad() RETURNS int LANGUAGE missing AS ''
  ERROR 42704
CREATE FUNCTION bad() RETURNS int AS 'SELECT 1'
  ERROR 42P13
CREATE FUNCTION bad() LANGUAGE sql AS 'SELECT 1'
  ERROR 42P13
CREATE FUNCTION bad(a int, a int) RETURNS int LANGUAGE sql AS 'SELECT 1'
  ERROR 42P13
CREATE FUNCTION bad(a int = 1, b int) RETURNS int LANGUAGE sql AS 'SELECT 1'
  ERROR 42P13
CREATE FUNCTION bad(a int = now()) RETURNS int LANGUAGE sql AS 'SELECT 1'
  ERROR 42804
CREATE FUNCTION bad(VARIADIC int) RETURNS int LANGUAGE sql AS 'SELECT 1'
  ERROR 42P13
CREATE FUNCTION bad(OUT a text) RETURNS int LANGUAGE sql AS 'SELECT 1'
  ERROR 42P13
CREATE FUNCTION bad(int) RETURNS anyelement LANGUAGE sql AS 'SELECT 1'
  ERROR 42P13
CREATE FUNCTION bad() RETURNS trigger LANGUAGE sql AS 'SELECT 1'
  ERROR 42P13
CREATE FUNCTION bad() RETURNS int LANGUAGE sql STABLE VOLATILE AS 'SELECT 1'
  ERROR 42601
CREATE FUNCTION bad() RETURNS int LANGUAGE sql ROWS 5 AS 'SELECT 1'
  ERROR 22023
SET check_function_bodies = off
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT now()'
SELECT bad()
  ERROR 42P13
-- Procedures.
CREATE PROCEDURE transfer(source int, target int, amount numeric DEFAULT 1) LANGUAGE sql AS 'SELECT deposit(source, -amount); SELECT deposit(target, amount)'
CALL transfer(1, 2)
CALL transfer(target => 1, source => 3, amount => 2)
SELECT balance FROM account WHERE id < 4 ORDER BY id
  22.00
  22.00
  29.00
CREATE PROCEDURE divide(a int, b int, OUT quotient int, OUT int) LANGUAGE sql AS 'SELECT a / b, a % b'
CALL divide(7, 2, NULL, NULL)
  3|1
CALL divide(7, 2, 1 / (random() * 0)::int, NULL)
  3|1
CALL divide(7, 2)
  ERROR 42883
CALL divide((SELECT 1), 2, NULL, NULL)
  ERROR 0A000
CALL add(1, 2)
  ERROR 42809
CALL now()
  ERROR 42809
CALL missing()
  ERROR 42883
SELECT transfer(1, 2)
  ERROR 42809
CREATE PROCEDURE bad_procedure() LANGUAGE sql STRICT AS ''
  ERROR 42P13
DROP FUNCTION transfer(int, int, numeric)
  ERROR 42809
DROP PROCEDURE divide(int, int, int, int)
DROP ROUTINE transfer
-- Row types and domains.
CREATE FUNCTION get_account(int) RETURNS account LANGUAGE sql STABLE AS 'SELECT * FROM account WHERE id = $1'
SELECT get_account(1), (get_account(2)).owner, get_account(99) IS NULL
  (1,ann,22.00)|bob|t
SELECT * FROM get_account(99)
  NULL|NULL|NULL
CREATE FUNCTION list_accounts() RETURNS SETOF account LANGUAGE sql AS 'SELECT a FROM account a WHERE id < 3 ORDER BY id'
SELECT * FROM list_accounts()
  1|ann|22.00
  2|bob|22.00
CREATE FUNCTION label(a account, amount account.balance%TYPE) RETURNS text LANGUAGE sql AS 'SELECT concat(a.owner, $1.id, label.a.balance + amount, ROW(a.*))'
SELECT label(a, 1), label(ROW(7, 'x', 1), 1), label('(8,y,2)', 1) FROM account a WHERE id = 1
  ann123.00(1,ann,22.00)|x72.00(7,x,1.00)|y83.00(8,y,2.00)
ALTER TABLE account ADD note text DEFAULT 'n'
SELECT * FROM get_account(1)
  1|ann|22.00|n
CREATE TYPE single AS (n int)
CREATE FUNCTION get_single() RETURNS single LANGUAGE sql AS 'SELECT 5'
SELECT s, n FROM get_single() s
  (5)|5
DROP TYPE single
  ERROR 2BP01
CREATE DOMAIN positive AS int NOT NULL CHECK (VALUE > 0)
CREATE FUNCTION decrement(positive) RETURNS positive LANGUAGE sql AS 'SELECT nullif($1 - 1, 4)'
SELECT decrement(2), pg_typeof(decrement(2))
  1|positive
SELECT decrement(0)
  ERROR 23514
SELECT decrement(1)
  ERROR 23514
SELECT decrement(5)
  ERROR 23502
SELECT decrement(NULL)
  ERROR 23502
CREATE FUNCTION decrement(int) RETURNS int LANGUAGE sql AS 'SELECT -1'
SELECT decrement(3), decrement(3::positive)
  -1|2
CREATE DOMAIN small AS int CHECK (add(VALUE, 0) < 105)
SELECT 4::small
  4
SELECT 5::small
  ERROR 23514
DROP FUNCTION add
  ERROR 2BP01
DROP DOMAIN positive
  ERROR 2BP01
-- Large sets of records, and routines in index builds and partition keys.
CREATE FUNCTION many_records(n int) RETURNS SETOF record LANGUAGE sql AS 'SELECT i, repeat(''x'', 100), ROW(i, NULL::int) FROM generate_series(1, n) i'
CREATE FUNCTION many_accounts(n int) RETURNS SETOF account LANGUAGE sql AS 'SELECT a FROM account a, generate_series(1, n)'
SET work_mem = '64kB'
SELECT count(*), max(r::text) FROM (SELECT many_records(5000) AS r) s
  5000|(999,xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx,"(999,)")
SELECT count(*), sum(id) FROM many_accounts(3000)
  18000|63000
RESET work_mem
CREATE FUNCTION bucket(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT n % max(g) FROM generate_series(1, 3) g'
CREATE TABLE hashed (n int) PARTITION BY LIST (bucket(n))
CREATE TABLE hashed_0 PARTITION OF hashed FOR VALUES IN (0)
CREATE TABLE hashed_rest PARTITION OF hashed DEFAULT
INSERT INTO hashed SELECT generate_series(1, 3000)
  INSERT 0 3000
CREATE INDEX ON hashed_0 (bucket(n + 1)) WHERE bucket(n) = 0
CREATE INDEX CONCURRENTLY ON hashed_rest (bucket(n))
SELECT count(*) FROM hashed WHERE bucket(n) = bucket(4)
  1000
SELECT count(*) FROM hashed WHERE bucket(n) = 0 AND bucket(n + 1) = 1
  1000
DROP FUNCTION bucket
  ERROR 2BP01
SELECT * FROM unnest(ARRAY[ROW(1, 'a'::text)]) AS t(a int, b text)
  1|a
SELECT * FROM unnest(ARRAY[ROW(1, 'a'::text)]) AS t(a int, b int)
  ERROR 42804
CREATE FUNCTION append_int(int[], int) RETURNS int[] LANGUAGE sql AS 'SELECT $1 || $2'
CREATE AGGREGATE collect(anyelement) (sfunc = append_int, stype = int[])
  ERROR 42883
CREATE FUNCTION append_any(anyarray, anyelement) RETURNS anyarray LANGUAGE sql AS 'SELECT $1 || $2'
CREATE AGGREGATE collect(anyelement) (sfunc = append_any, stype = int[])
  ERROR 42883
