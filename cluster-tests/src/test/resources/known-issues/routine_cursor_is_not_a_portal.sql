-- The session does not treat a routine's cursor as one of its own: ROLLBACK TO loses it, and CLOSE ALL leaves it open.
--
-- Trigger: no fault. A function returns a cursor. The client's first FETCH is inside a later savepoint that is rolled
--   back; or the client runs CLOSE ALL before any FETCH.
-- Expected: as in PostgreSQL 15, the cursor continues after ROLLBACK TO, and its name is free after CLOSE ALL.
-- Got: 34000 after ROLLBACK TO, and 42P03 when the function opens the cursor again after CLOSE ALL. For the same reason,
--   Describe and Execute of the cursor's name get 34000, so psycopg's connection.cursor(name) cannot read it.
-- Cause: SessionCommands.adoptRoutineCursor runs only for FETCH, MOVE and CLOSE of a name, and Portals.add numbers the
--   cursor as of that moment, so Portals.closeSince closes it.
-- Control: the first transaction, whose first FETCH precedes the savepoint and CLOSE ALL.
CREATE FUNCTION open_numbers() RETURNS refcursor LANGUAGE plpgsql AS $$
DECLARE numbers refcursor := 'numbers';
BEGIN
  OPEN numbers FOR SELECT generate_series(1, 5);
  RETURN numbers;
END $$;

BEGIN;
SELECT open_numbers();
FETCH 1 FROM numbers;
SAVEPOINT step;
FETCH 1 FROM numbers;
ROLLBACK TO step;
FETCH 1 FROM numbers;
CLOSE ALL;
SELECT open_numbers();
COMMIT;

BEGIN;
SELECT open_numbers();
SAVEPOINT step;
FETCH 1 FROM numbers;
ROLLBACK TO step;
FETCH 1 FROM numbers;
COMMIT;

BEGIN;
SELECT open_numbers();
CLOSE ALL;
SELECT open_numbers();
FETCH 1 FROM numbers;
COMMIT;
