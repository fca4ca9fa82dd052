-- PL/pgSQL: RAISE, ASSERT, handlers and diagnostics
CREATE TABLE entry (id int CONSTRAINT entry_key PRIMARY KEY, amount int NOT NULL)
DO $$ BEGIN RAISE INFO '%%, %, %, %', true, NULL, ARRAY[1.50]; RAISE INFO USING MESSAGE = 1 + 1; RAISE INFO division_by_zero; END $$
  INFO %, t, <NULL>, {1.50}
  INFO 2
  INFO division_by_zero
DO $$ BEGIN RAISE INFO '%'; END $$
  ERROR 42601
DO $$ BEGIN RAISE INFO '', 1; END $$
  ERROR 42601
DO $$ BEGIN RAISE unique_violation; END $$
  ERROR 23505
DO $$ BEGIN RAISE SQLSTATE 'LG001'; END $$
  ERROR LG001
DO $$ BEGIN RAISE 'x' USING ERRCODE = 'serialization_failure'; END $$
  ERROR 40001
DO $$ BEGIN RAISE 'x' USING ERRCODE = 'missing'; END $$
  ERROR 42704
DO $$ BEGIN RAISE 'x' USING MESSAGE = 'y'; END $$
  ERROR 42601
DO $$ BEGIN RAISE 'x' USING HINT = NULL; END $$
  ERROR 22004
DO $$ BEGIN RAISE SQLSTATE 'short'; END $$
  ERROR 42601
DO $$ BEGIN RAISE missing; END $$
  ERROR 42704
DO $$ BEGIN RAISE; END $$
  ERROR 0Z002
DO $$ BEGIN NULL; EXCEPTION WHEN missing THEN NULL; END $$
  ERROR 42704
DO $$ DECLARE t text; BEGIN GET STACKED DIAGNOSTICS t = MESSAGE_TEXT; END $$
  ERROR 0Z002
DO $$ DECLARE t text; BEGIN GET DIAGNOSTICS t = MESSAGE_TEXT; END $$
  ERROR 42601
DO $$ BEGIN ASSERT 1 = 1; ASSERT NULL, 'unknown'; EXCEPTION WHEN others THEN NULL; END $$
  ERROR P0004
DO $$ BEGIN ASSERT false, 'message ' || 1; EXCEPTION WHEN assert_failure THEN RAISE INFO '%', SQLERRM; END $$
  INFO message 1
DO $$ BEGIN SET LOCAL plpgsql.check_asserts = false; ASSERT false; END $$
DO $$ BEGIN RAISE query_canceled; EXCEPTION WHEN others THEN NULL; END $$
  ERROR 57014
DO $$ BEGIN RAISE deadlock_detected; EXCEPTION WHEN transaction_rollback THEN RAISE INFO '% %', SQLSTATE, SQLERRM; END $$
  INFO 40P01 deadlock_detected
DO $$ BEGIN RAISE feature_not_supported; EXCEPTION WHEN others THEN RAISE INFO '%', SQLSTATE; END $$
  INFO 0A000
-- A handler undoes writes, but not assignments.
DO $$ DECLARE n int := 0; a text; b text; c text; d text; BEGIN
  INSERT INTO entry VALUES (1, 1);
  BEGIN n := 1; INSERT INTO entry VALUES (2, 2); INSERT INTO entry VALUES (1, 1);
  EXCEPTION WHEN integrity_constraint_violation THEN
    GET STACKED DIAGNOSTICS a = RETURNED_SQLSTATE, b = CONSTRAINT_NAME, c = TABLE_NAME, d = PG_EXCEPTION_DETAIL;
    RAISE INFO '% % % % % %', n, (SELECT count(*) FROM entry), a, b, c, d;
  END;
  BEGIN RAISE 'outer' USING ERRCODE = 'LG001', HINT = 'hint', COLUMN = 'column';
  EXCEPTION WHEN SQLSTATE 'LG000' THEN
    BEGIN PERFORM 1 / 0; EXCEPTION WHEN others THEN RAISE INFO '%', SQLSTATE; END;
    GET STACKED DIAGNOSTICS a = PG_EXCEPTION_HINT, b = COLUMN_NAME, c = SCHEMA_NAME;
    RAISE INFO '% % % % <%>', SQLSTATE, SQLERRM, a, b, c;
    BEGIN RAISE; EXCEPTION WHEN others THEN RAISE INFO '%', SQLERRM; END;
  END;
END $$
  INFO 1 1 23505 entry_key entry Key (id)=(1) already exists.
  INFO 22012
  INFO LG001 outer hint column <>
  INFO outer
DO $$ DECLARE n int := 1 / 0; BEGIN NULL; EXCEPTION WHEN others THEN NULL; END $$
  ERROR 22012
DO $$ DECLARE r record; failures int := 0; BEGIN
  FOR r IN SELECT n % 3 AS id FROM entry, generate_series(1, 6) n LOOP
    BEGIN INSERT INTO entry VALUES (r.id, 0); EXCEPTION WHEN unique_violation THEN failures := failures + 1; END;
  END LOOP;
  RAISE INFO '%', failures;
END $$
  INFO 4
SELECT * FROM entry ORDER BY id
  0|0
  1|1
  2|0
CREATE SEQUENCE tiny MAXVALUE 2
DO $$ BEGIN LOOP PERFORM nextval('tiny'); END LOOP; EXCEPTION WHEN others THEN RAISE INFO '%', SQLSTATE; END $$
  INFO 2200H
-- The context of an error
CREATE FUNCTION fail(depth int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE stack text;
BEGIN
  IF depth > 0 THEN
    PERFORM fail(depth - 1);
  END IF;
  GET DIAGNOSTICS stack = PG_CONTEXT;
  RAISE INFO '%', stack;
  RAISE 'failed';
EXCEPTION WHEN others THEN
  RAISE;
END $$
DO $$ DECLARE stack text; BEGIN
  stack := fail(1);
EXCEPTION WHEN others THEN
  GET STACKED DIAGNOSTICS stack = PG_EXCEPTION_CONTEXT; RAISE INFO '%', stack;
END $$
  INFO PL/pgSQL function fail(integer) line 7 at GET DIAGNOSTICS
  SQL statement "SELECT fail(depth - 1)"
  PL/pgSQL function fail(integer) line 5 at PERFORM
  PL/pgSQL function inline_code_block line 2 at assignment
  INFO PL/pgSQL function fail(integer) line 9 at RAISE
  SQL statement "SELECT fail(depth - 1)"
  PL/pgSQL function fail(integer) line 5 at PERFORM
  PL/pgSQL function inline_code_block line 2 at assignment
CREATE FUNCTION recurse(depth int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN recurse(depth + 1); END $$
SELECT recurse(0)
  ERROR 54001
-- Extra checks
SET plpgsql.extra_errors = 'too_many_rows, strict_multi_assignment, shadowed_variables'
DO $$ DECLARE n int; BEGIN SELECT id INTO n FROM entry; END $$
  ERROR P0003
DO $$ DECLARE n int; BEGIN SELECT 1, 2 INTO n; END $$
  ERROR 42804
DO $$ DECLARE r entry; BEGIN SELECT 1 INTO r; END $$
  ERROR 42804
DO $$ DECLARE r record; BEGIN SELECT 1 INTO r; END $$
CREATE FUNCTION shadow(n int) RETURNS void LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN END $$
  ERROR 42712
