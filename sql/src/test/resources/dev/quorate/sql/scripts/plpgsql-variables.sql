-- PL/pgSQL: declarations, assignments and names
CREATE TABLE account (id int PRIMARY KEY, name varchar(5), balance numeric(8, 2), tags text[])
INSERT INTO account VALUES (1, 'ann', 10, '{a}'), (2, 'bob', 20, NULL), (3, 'cy', 30, '{b,c}')
  INSERT 0 3
CREATE TYPE pair AS (x int, y text)
CREATE TYPE segment AS (first pair, points pair[])
CREATE TYPE mood AS ENUM ('sad', 'glad')
CREATE DOMAIN positive AS int NOT NULL CHECK (VALUE > 0)
DO $$ DECLARE
  a int := 1; b CONSTANT numeric(4, 1) = 2.26; c text DEFAULT a + b; d date := '2027-01-31'; e boolean := 'yes';
  f account.balance%TYPE := 1.005; g a%TYPE := 2.5; h varchar(3) NOT NULL := 'abc  '; m mood := 'glad'; t text := true;
BEGIN RAISE INFO '% % % % % % % % % %', a, b, c, d + 1, e, f, g, h, m, t; END $$
  INFO 1 2.3 3.3 2027-02-01 t 1.01 3 abc glad true
DO $$ DECLARE h varchar(3) := 'abcd'; BEGIN END $$
  ERROR 22001
DO $$ DECLARE a int NOT NULL := 1; BEGIN a := NULL; END $$
  ERROR 22004
DO $$ DECLARE a int NOT NULL; BEGIN END $$
  ERROR 22004
DO $$ DECLARE a CONSTANT int := 1; BEGIN IF false THEN a := 2; END IF; END $$
  ERROR 22005
DO $$ DECLARE a int; a text; BEGIN END $$
  ERROR 42601
DO $$ DECLARE a missing; BEGIN END $$
  ERROR 42704
DO $$ DECLARE a missing%ROWTYPE; BEGIN END $$
  ERROR 42P01
DO $$ DECLARE a account.missing%TYPE; BEGIN END $$
  ERROR 42601
DO $$ DECLARE a anyelement; BEGIN END $$
  ERROR 0A000
DO $$ BEGIN missing := 1; END $$
  ERROR 42601
DO $$ DECLARE a int := 3000000000; BEGIN END $$
  ERROR 22003
DO $$ DECLARE a int := '1.5'::text; BEGIN END $$
  ERROR 22P02
DO $$ DECLARE a boolean := 1; b int := '12'::text; BEGIN RAISE INFO '% %', a, b; END $$
  INFO t 12
DO $$ DECLARE a positive; BEGIN END $$
  ERROR 23502
DO $$ DECLARE a positive := 1; BEGIN a := a - 1; END $$
  ERROR 23514
DO $$ DECLARE a positive := 1; BEGIN a := a + 1; RAISE INFO '% %', a, pg_typeof(a); END $$
  INFO 2 positive
DO $$ DECLARE a int; BEGIN a := 1, 2; END $$
  ERROR 42601
DO $$ DECLARE a int; BEGIN a := id FROM account; END $$
  ERROR 21000
DO $$ DECLARE a int; BEGIN a := max(id) FROM account; RAISE INFO '%', a; a := id FROM account WHERE false; RAISE INFO '%', a; END $$
  INFO 3
  INFO <NULL>
DO $$ DECLARE a int; BEGIN a := generate_series(1, 2); END $$
  ERROR 21000
DO $$ BEGIN IF false THEN SELEC 1; END IF; END $$
  ERROR 42601
DO $$ BEGIN PERFORM $1; END $$
  ERROR 42P02
-- A block initializes its variables each time that it is entered.
DO $$ <<outer_block>> DECLARE a int := 1; b ALIAS FOR a; BEGIN
  FOR i IN 1..2 LOOP
    DECLARE a int := a + i; n int; BEGIN n := coalesce(n, 0) + 1; b := b * 10; RAISE INFO '% % %', a, outer_block.a, n; END;
  END LOOP;
END outer_block $$
  INFO 2 10 1
  INFO 12 100 1
DO $$ DECLARE get int := 1; "Mixed" int := 2; return int; BEGIN get := get + "Mixed"; return = get; RAISE INFO '%', return; END $$
  INFO 3
-- Rows and records
DO $$ DECLARE r account%ROWTYPE; p pair; any_row record; BEGIN
  RAISE INFO '% % % %', r, r IS NULL, r.id, any_row IS NULL;
  r.name := 'dee'; RAISE INFO '%', r;
  SELECT * INTO r FROM account WHERE id = 3; r.balance := r.balance / 7; RAISE INFO '%', r;
  p := (1.6, 2); RAISE INFO '%', p; p := '(3,z)'; RAISE INFO '%', p; p := r; RAISE INFO '%', p;
  SELECT 7 INTO p; RAISE INFO '%', p;
  any_row := r; any_row.id := '9'; RAISE INFO '% %', any_row, to_jsonb(any_row);
  r.id := 4; INSERT INTO account VALUES (r.*); r.id := 5; INSERT INTO account SELECT r.*; r.id := 6; INSERT INTO account SELECT (r).*;
  SELECT * INTO any_row FROM account WHERE false; RAISE INFO '% %', any_row, any_row.name;
  r := NULL; RAISE INFO '%', r;
END $$
  INFO <NULL> t <NULL> t
  INFO (,dee,,)
  INFO (3,cy,4.29,"{b,c}")
  INFO (2,2)
  INFO (3,z)
  INFO (3,cy)
  INFO (7,)
  INFO (9,cy,4.29,"{b,c}") {"id": 9, "name": "cy", "tags": ["b", "c"], "balance": 4.29}
  INFO (,,,) <NULL>
  INFO <NULL>
DELETE FROM account WHERE id > 3 RETURNING *
  4|cy|4.29|{b,c}
  5|cy|4.29|{b,c}
  6|cy|4.29|{b,c}
  DELETE 3
DO $$ DECLARE r record; BEGIN RAISE INFO '%', r.id; END $$
  ERROR 55000
DO $$ DECLARE r record; BEGIN r.id := 1; END $$
  ERROR 55000
DO $$ DECLARE r record; BEGIN SELECT 1 AS a INTO r; RAISE INFO '%', r.b; END $$
  ERROR 42703
DO $$ DECLARE r pair; BEGIN r.z := 1; END $$
  ERROR 42703
DO $$ DECLARE r record; BEGIN r := 1; END $$
  ERROR 0A000
DO $$ DECLARE r record; a int; BEGIN SELECT 1, 2 INTO r, a; END $$
  ERROR 42601
-- Fields, elements and slices
DO $$ DECLARE a int[]; b int[] := '{{1,2},{3,4}}'; c int[]; s segment; j jsonb; BEGIN
  a[3] := 1; a[5] := 2.6; c := a; a[3] := 0; RAISE INFO '% %', a, c;
  b[2][1] := 9; b[1:1][:] := ARRAY[7, 8]; RAISE INFO '%', b;
  a := '{1,2,3}'; a[3:4] := '{8,9}'; a[:1] := '{0}'; RAISE INFO '%', a;
  s.first.x := 1; s.points[2].y := 'y'; s.points[1] := (5, 'five'); RAISE INFO '%', s;
  j['a'] := '{}'; j['a']['b'][1] := '2'; RAISE INFO '%', j;
END $$
  INFO [3:5]={0,NULL,3} [3:5]={1,NULL,3}
  INFO {{7,8},{9,4}}
  INFO {0,2,8,9}
  INFO ("(1,)","{""(5,five)"",""(,y)""}")
  INFO {"a": {"b": [null, 2]}}
DO $$ DECLARE a int[]; BEGIN a[NULL] := 1; END $$
  ERROR 22004
DO $$ DECLARE a int[] := '{1}'; BEGIN a[1:3] := '{1}'; END $$
  ERROR 2202E
DO $$ DECLARE a int[] := '{{1}}'; BEGIN a[2][1] := 1; END $$
  ERROR 2202E
DO $$ DECLARE a int; BEGIN a[1] := 1; END $$
  ERROR 42804
-- A name that is both a variable and a column
DO $$ DECLARE id int := 2; BEGIN PERFORM FROM account WHERE id = 1; END $$
  ERROR 42702
DO $$ #variable_conflict use_variable
  DECLARE id int := 2; BEGIN RAISE INFO '%', (SELECT count(*) FROM account WHERE id = 2); END $$
  INFO 3
DO $$ #variable_conflict use_column
  DECLARE id int := 2; BEGIN RAISE INFO '% %', (SELECT count(*) FROM account WHERE id = 2), id; END $$
  INFO 1 2
DO $$ <<b>> DECLARE id int := 2; account int; name text := 'bo'; BEGIN
  UPDATE account SET name = b.name WHERE account.id = b.id RETURNING account.name || '!' INTO name; RAISE INFO '%', name;
END $$
  INFO bo!
DO $$ DECLARE a account; BEGIN PERFORM a.id FROM account a; END $$
  ERROR 42702
-- Views, defaults and checks do not see variables.
CREATE VIEW rich AS SELECT id AS rich_id FROM account WHERE balance > 15
CREATE TABLE checked (amount int CHECK (amount > 0), doubled int GENERATED ALWAYS AS (amount * 2) STORED)
DO $$ DECLARE balance int := 0; amount int := -1; BEGIN
  INSERT INTO checked (amount) SELECT count(*) FROM rich; CREATE TABLE copied AS SELECT amount AS value;
END $$
SELECT * FROM checked, copied
  2|4|-1
DO $$ DECLARE amount int := 1; BEGIN CREATE VIEW refused AS SELECT amount; END $$
  ERROR 42703
-- Plans follow schema changes and the search path.
CREATE SCHEMA other
CREATE TABLE other.account AS SELECT 99 AS id
  SELECT 1
CREATE FUNCTION get_max_id() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT max(id) FROM account); END $$
DO $$ BEGIN
  RAISE INFO '%', get_max_id(); SET LOCAL search_path = other, public; RAISE INFO '%', get_max_id();
  FOR i IN 1..2 LOOP
    RAISE INFO '%', to_regclass('scratch'); CREATE TABLE IF NOT EXISTS scratch AS SELECT i AS value;
  END LOOP;
  DROP TABLE account; RAISE INFO '%', get_max_id();
END $$
  INFO 3
  INFO 99
  INFO <NULL>
  INFO scratch
  INFO 3
CREATE FUNCTION get_account(key int) RETURNS account LANGUAGE plpgsql AS $$ DECLARE r account; BEGIN SELECT * INTO r FROM account WHERE id = key; RETURN r; END $$
SELECT get_account(1)
  (1,ann,10.00,{a})
ALTER TABLE account DROP tags, ADD note text DEFAULT 'new'
SELECT get_account(1)
  (1,ann,10.00,new)
