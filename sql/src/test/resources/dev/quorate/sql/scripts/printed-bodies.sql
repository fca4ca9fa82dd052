-- A standard body is printed with its implicit casts, and reloads with the same meaning
CREATE TABLE "Log" (id bigint, "Note" varchar(5), day date)
CREATE FUNCTION is_late(a text, b date) RETURNS boolean RETURN a = 'x' AND NOT b > '2001-01-01' OR $1 IS NULL
CREATE FUNCTION get_first("A" text[], n int) RETURNS int RETURN "A"[1]::int * -($2 - 1)
CREATE FUNCTION get_sign(x int) RETURNS int BEGIN ATOMIC SELECT 1 + x; SELECT CASE WHEN x < 0 THEN -1 ELSE 1 END; END
CREATE PROCEDURE write_values(id int, note text) BEGIN ATOMIC INSERT INTO "Log" VALUES (id + 1, $2); INSERT INTO "Log" (day, id) VALUES ('2020-01-01', DEFAULT); END
CREATE FUNCTION is_listed(a int, b int) RETURNS boolean RETURN 1 IN (a, b)
CREATE PROCEDURE write_query(a int, b int) BEGIN ATOMIC INSERT INTO "Log" SELECT a + $2; END
SELECT replace(pg_get_function_sqlbody(oid), E'\n', '/') FROM pg_proc WHERE pronamespace = 'public'::regnamespace ORDER BY proname
  RETURN ((("A")[1])::integer * (- (n - 1)))
  BEGIN ATOMIC/ SELECT (1 + x);/ SELECT/         CASE/             WHEN (x < 0) THEN '-1'::integer/             ELSE 1/         END AS "case";/END
  RETURN (((a = 'x'::text) AND (NOT (b > '2001-01-01'::date))) OR (a IS NULL))
  RETURN (1 = ANY (ARRAY[a, b]))
  BEGIN ATOMIC/ INSERT INTO "Log" (id)  SELECT (write_query.a + write_query.b);/END
  BEGIN ATOMIC/ INSERT INTO "Log" (id, "Note")/   VALUES ((write_values.id + 1), write_values.note);/ INSERT INTO "Log" (day, id)/   VALUES ('2020-01-01'::date, DEFAULT);/END
DO $$ DECLARE routine oid; BEGIN FOR routine IN SELECT oid FROM pg_proc WHERE pronamespace = 'public'::regnamespace LOOP EXECUTE pg_get_functiondef(routine); END LOOP; END $$
CALL write_values(1, 'a')
CALL write_query(3, 4)
SELECT * FROM "Log" ORDER BY 1
  2|a|NULL
  7|NULL|NULL
  NULL|NULL|2020-01-01
SELECT is_late('x', '2000-01-01'), get_first('{3}', 5), get_sign(-4), is_listed(2, 1)
  t|-12|-1|t
