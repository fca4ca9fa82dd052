-- ROLLBACK in a FOR loop over a bound cursor closes that cursor, if no COMMIT came first. The next iteration
-- gets XX000 (NullPointerException: the cursor is closed). PostgreSQL keeps the cursor of a running loop.
-- Got: the second block fails, and "bound cursor" has no rows.
-- Cause: TransactionControl.endTransaction runs the session's undo actions, and the one of RoutineCursors.open
--   closes the cursor although it is pinned.
-- Control: the first block, which loops over the query itself.
SET client_min_messages = error;
DROP SCHEMA IF EXISTS rollback_closes_cursor CASCADE;
CREATE SCHEMA rollback_closes_cursor;
SET search_path = rollback_closes_cursor;

CREATE TABLE job (id int PRIMARY KEY);
CREATE TABLE done (id int);
INSERT INTO job SELECT generate_series(1, 5);

DO $$ DECLARE next_job record; BEGIN
  FOR next_job IN SELECT id FROM job ORDER BY id LOOP
    INSERT INTO done VALUES (next_job.id);
    IF next_job.id % 2 = 0 THEN COMMIT; ELSE ROLLBACK; END IF;
  END LOOP;
END $$;
SELECT 'control', array_agg(id ORDER BY id) FROM done;

DELETE FROM done;
DO $$ DECLARE jobs CURSOR FOR SELECT id FROM job ORDER BY id; BEGIN
  FOR next_job IN jobs LOOP
    INSERT INTO done VALUES (next_job.id);
    IF next_job.id % 2 = 0 THEN COMMIT; ELSE ROLLBACK; END IF;
  END LOOP;
END $$;
SELECT 'bound cursor', array_agg(id ORDER BY id) FROM done;

DROP SCHEMA rollback_closes_cursor CASCADE;
