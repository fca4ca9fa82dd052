-- PL/pgSQL: COMMIT and ROLLBACK
CREATE TABLE done (id int PRIMARY KEY, parent int REFERENCES done DEFERRABLE INITIALLY DEFERRED)
CREATE PROCEDURE insert_evens(first int, INOUT total int) LANGUAGE plpgsql AS $$ BEGIN
  FOR i IN first..first + 3 LOOP
    INSERT INTO done VALUES (i); total := total + 1;
    IF i % 2 = 0 THEN COMMIT; ELSE ROLLBACK AND CHAIN; END IF;
  END LOOP;
END $$
CALL insert_evens(1, 0)
  4
CREATE PROCEDURE call_twice() LANGUAGE plpgsql AS $$ DECLARE total int := 0; BEGIN
  INSERT INTO done VALUES (10); CALL insert_evens(10 + 2, total); CALL public.insert_evens(21, total); RAISE INFO '%', total;
END $$
CALL call_twice()
  INFO 8
SELECT id FROM done ORDER BY id
  2
  4
  10
  12
  14
  22
  24
-- An error keeps what was committed. A commit checks the deferred constraints.
DO $$ BEGIN DELETE FROM done; COMMIT; INSERT INTO done VALUES (1, 2), (2, 1); COMMIT; INSERT INTO done VALUES (3, 4); COMMIT; INSERT INTO done VALUES (4); END $$
  ERROR 23503
DO $$ BEGIN COMMIT; INSERT INTO done VALUES (5, 6); END $$
  ERROR 23503
SELECT id FROM done ORDER BY id
  1
  2
-- A loop keeps its rows across commits, and a handler can commit.
DO $$ DECLARE r record; started timestamptz := now(); BEGIN
  FOR r IN SELECT id FROM done ORDER BY id LOOP
    BEGIN INSERT INTO done VALUES (r.id + 10); INSERT INTO done VALUES (r.id + 1);
    EXCEPTION WHEN unique_violation THEN INSERT INTO done VALUES (r.id + 100); COMMIT; END;
    COMMIT;
  END LOOP;
  SET LOCAL application_name = 'local'; COMMIT; SET application_name = 'undone'; ROLLBACK;
  CREATE TABLE kept AS SELECT 1 AS id; COMMIT; DROP TABLE kept; ROLLBACK; PERFORM pg_sleep(0.002);
  RAISE INFO '% % %', current_setting('application_name') IN ('local', 'undone'), to_regclass('kept'), now() > started;
  DO 'BEGIN INSERT INTO done VALUES (200); ROLLBACK; END';
END $$
  INFO f kept t
SELECT id FROM done ORDER BY id
  1
  2
  3
  12
  101
DO $$ DECLARE c CURSOR FOR SELECT 1; BEGIN OPEN c; COMMIT; MOVE c; END $$
  ERROR 34000
-- Where a transaction cannot end
DO $$ BEGIN BEGIN COMMIT; EXCEPTION WHEN unique_violation THEN END; END $$
  ERROR 2D000
DO $$ BEGIN EXECUTE 'CALL insert_evens(30, 0)'; COMMIT; END $$
  ERROR 2D000
CREATE FUNCTION commit_in_function() RETURNS void LANGUAGE plpgsql AS $$ DECLARE total int; BEGIN CALL insert_evens(30, total); END $$
CREATE PROCEDURE commit_as_definer() SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN COMMIT; END $$
SELECT commit_in_function()
  ERROR 2D000
DO $$ BEGIN COMMIT; PERFORM commit_in_function(); END $$
  ERROR 2D000
CALL commit_as_definer()
  ERROR 2D000
DO $$ BEGIN COMMIT; CALL commit_as_definer(); END $$
  ERROR 2D000
BEGIN
CALL insert_evens(30, 0)
  ERROR 2D000
ROLLBACK
SELECT count(*) FROM done WHERE id BETWEEN 30 AND 40
  0
