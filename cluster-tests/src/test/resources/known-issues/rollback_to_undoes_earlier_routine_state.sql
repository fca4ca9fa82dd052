-- ROLLBACK TO SAVEPOINT undoes what routines did before that savepoint, if nothing was written or locked since the
-- previous one, or the transaction is READ ONLY. It closes a cursor that a function opened, and queues again the
-- deferred triggers that SET CONSTRAINTS has fired. Drivers with automatic savepoints produce this pattern.
-- Got: both FETCH statements get 34000, and the trigger fires twice ("firings|2").
-- Cause: ReadWriteTransaction.createSavepoint gives two savepoints one number if no write or lock separates them,
--   and a read-only transaction gives all the same. SessionState.recordSavepoint then keeps the first undo count.
-- Control: the first block, which has a write between its savepoints.
SET client_min_messages = error;
DROP SCHEMA IF EXISTS earlier_routine_state CASCADE;
CREATE SCHEMA earlier_routine_state;
SET search_path = earlier_routine_state;

CREATE TABLE job (id int PRIMARY KEY);
CREATE FUNCTION open_jobs(jobs refcursor, label text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN OPEN jobs FOR SELECT label, count(*) FROM job; END $$;

BEGIN;
SAVEPOINT outer_point;
INSERT INTO job VALUES (1);
DO $$ BEGIN PERFORM open_jobs('jobs', 'control'); END $$;
SAVEPOINT inner_point;
ROLLBACK TO inner_point;
FETCH 1 FROM jobs;
COMMIT;

BEGIN;
SAVEPOINT outer_point;
DO $$ BEGIN PERFORM open_jobs('jobs', 'no write'); END $$;
SAVEPOINT inner_point;
ROLLBACK TO inner_point;
FETCH 1 FROM jobs;
COMMIT;

BEGIN READ ONLY;
SELECT 'opened' FROM open_jobs('jobs', 'read only');
SAVEPOINT only_point;
ROLLBACK TO only_point;
FETCH 1 FROM jobs;
COMMIT;

CREATE FUNCTION count_firing() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config('test.firings', (current_setting('test.firings')::int + 1)::text, false);
  RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER checks AFTER INSERT ON job DEFERRABLE INITIALLY DEFERRED
FOR EACH ROW EXECUTE FUNCTION count_firing();
SET test.firings = 0;
BEGIN;
INSERT INTO job VALUES (2);
SAVEPOINT outer_point;
SET CONSTRAINTS ALL IMMEDIATE;
SAVEPOINT inner_point;
ROLLBACK TO inner_point;
COMMIT;
SELECT 'firings', current_setting('test.firings');

DROP SCHEMA earlier_routine_state CASCADE;
