-- PL/pgSQL: parameters, results and CALL
CREATE TABLE account (id int PRIMARY KEY, balance numeric)
INSERT INTO account VALUES (1, 10), (2, 20)
  INSERT 0 2
CREATE FUNCTION fibonacci(n int) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN IF n < 2 THEN RETURN $1; END IF; RETURN fibonacci(n - 1) + fibonacci(fibonacci.n - 2); END $$
SELECT fibonacci(15)
  610
CREATE FUNCTION split(INOUT total int, int, OUT remainder text) LANGUAGE plpgsql AS $$ DECLARE divisor ALIAS FOR $2; BEGIN remainder := total % divisor; $1 := total / $2; RETURN; END $$
SELECT *, split(9, 2) FROM split(7, 2)
  3|1|(4,1)
CREATE FUNCTION add_all(VARIADIC terms anyarray) RETURNS anyelement LANGUAGE plpgsql AS $$ DECLARE total ALIAS FOR $0; term total%TYPE; BEGIN FOREACH term IN ARRAY terms LOOP total := coalesce(total + term, term); END LOOP; RETURN total; END $$
SELECT add_all(1, 2), add_all(1.5, 2.5), add_all(interval '1 day', interval '1 hour')
  3|4.0|1 day 01:00:00
CREATE FUNCTION no_result(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN IF n > 0 THEN RETURN '1' || n; END IF; END $$
SELECT no_result(2)
  12
SELECT no_result(0)
  ERROR 2F005
CREATE FUNCTION refused() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN; END $$
  ERROR 42601
CREATE FUNCTION refused() RETURNS void LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$
  ERROR 42804
CREATE FUNCTION refused(OUT n int) LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$
  ERROR 42804
CREATE FUNCTION refused() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$
  ERROR 42804
CREATE FUNCTION refused() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN NEXT 1; END $$
  ERROR 42804
CREATE FUNCTION refused() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 1 +; END $$
  ERROR 42601
CREATE PROCEDURE refused() LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$
  ERROR 42601
SET check_function_bodies = off
CREATE FUNCTION unchecked() RETURNS int LANGUAGE plpgsql AS $$ DECLARE r missing; BEGIN RETURN 1; END $$
RESET check_function_bodies
SELECT unchecked()
  ERROR 42704
-- Rows
CREATE FUNCTION make_row(form int) RETURNS account LANGUAGE plpgsql AS $$ BEGIN
  CASE form WHEN 1 THEN RETURN (1, 2.5); WHEN 2 THEN RETURN NULL; WHEN 3 THEN RETURN (1, 2); WHEN 4 THEN RETURN 1; ELSE RETURN ROW(1); END CASE;
END $$
SELECT (make_row(1)).balance, make_row(2)
  2.5|NULL
SELECT make_row(3)
  ERROR 42804
SELECT make_row(4)
  ERROR 42804
SELECT make_row(5)
  ERROR 42804
CREATE FUNCTION get_record() RETURNS record LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN SELECT 1 AS a, 'b'::text AS b INTO r; RETURN r; END $$
SELECT get_record(), * FROM get_record() AS t(x int, y text)
  (1,b)|1|b
SELECT * FROM get_record() AS t(x text, y text)
  ERROR 42804
DO $$ DECLARE r record := get_record(); BEGIN RAISE INFO '%', r.b; END $$
  INFO b
CREATE FUNCTION get_id(account) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN $1.id; END $$
SELECT get_id(account), get_id(NULL) FROM account ORDER BY 1
  1|NULL
  2|NULL
-- Sets
CREATE FUNCTION list_accounts() RETURNS SETOF account LANGUAGE plpgsql AS $$ DECLARE r account; total int; BEGIN
  RETURN NEXT r; r := (7, 7); RETURN NEXT r; r.id := 8; RETURN NEXT r;
  RETURN QUERY SELECT * FROM account ORDER BY id; GET DIAGNOSTICS total = ROW_COUNT;
  RETURN QUERY EXECUTE 'UPDATE account SET balance = balance + $1 WHERE id = 1 RETURNING *' USING total;
  IF FOUND THEN RETURN; END IF; RETURN NEXT r;
END $$
SELECT * FROM list_accounts()
  NULL|NULL
  7|7
  8|7
  1|10
  2|20
  1|12
CREATE FUNCTION list_squares(n int) RETURNS TABLE (base int, square bigint) LANGUAGE plpgsql AS $$ BEGIN
  FOR i IN 1..n LOOP base := i; square := i::bigint * i; RETURN NEXT; END LOOP;
END $$
SELECT list_squares(2)
  (1,1)
  (2,4)
SELECT count(*), sum(square) FROM list_squares(20000)
  20000|2666866670000
CREATE FUNCTION list_wrong(query text) RETURNS SETOF bigint LANGUAGE plpgsql AS $$ BEGIN RETURN NEXT 1; RETURN QUERY EXECUTE query; END $$
SELECT list_wrong('SELECT count(*) FROM account')
  1
  2
SELECT list_wrong('SELECT id FROM account WHERE false')
  ERROR 42804
SELECT list_wrong('SELECT 1::bigint, 2')
  ERROR 42804
SELECT list_wrong('DELETE FROM account')
  ERROR 42601
-- A volatile function sees each earlier write; a stable one sees what its caller sees.
CREATE FUNCTION sum_stable() RETURNS numeric STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT sum(balance) FROM account); END $$
CREATE FUNCTION deposit(amount int) RETURNS numeric LANGUAGE plpgsql AS $$ BEGIN UPDATE account SET balance = balance + amount WHERE id = 1; RETURN sum_stable(); END $$
SELECT deposit(n), sum_stable() FROM generate_series(1, 2) n
  33|32
  35|32
CREATE FUNCTION write_stable() RETURNS void STABLE LANGUAGE plpgsql AS $$ BEGIN DELETE FROM account; END $$
SELECT write_stable()
  ERROR 0A000
-- A definer keeps its role after a schema change in its body.
CREATE ROLE caller
CREATE FUNCTION get_users() RETURNS text SECURITY DEFINER LANGUAGE plpgsql AS $$ DECLARE first_user text := current_user; BEGIN CREATE TABLE made_by_definer (); RETURN first_user || ' ' || current_user; END $$
SET ROLE caller
SELECT get_users(), current_user
  quorate quorate|caller
RESET ROLE
-- Procedures
CREATE PROCEDURE swap(INOUT a int, step int, INOUT b text, OUT c int) LANGUAGE plpgsql AS $$ BEGIN c := a; a := b::int + step; b := c; END $$
CALL swap(1, 10, '2', NULL)
  12|1|1
DO $$ DECLARE x int := 1; y text := '2'; r account; BEGIN
  CALL swap(x, x + 1, y, r.id); RAISE INFO '% % %', x, y, r;
  CALL swap(c => x, b => y, step => 0, a => r.id); RAISE INFO '% % %', x, y, r;
END $$
  INFO 4 1 (1,)
  INFO 1 1 (1,)
DO $$ DECLARE y text := '2'; BEGIN CALL swap(1, 1, y, NULL); END $$
  ERROR 42601
CREATE FUNCTION count_groups(size int) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN count(*) FROM (SELECT id / $1 FROM account GROUP BY id / size) g; END $$
SELECT count_groups(10)
  1
