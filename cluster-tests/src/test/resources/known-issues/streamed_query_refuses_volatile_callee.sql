-- An autocommit query gets 25006 ("cannot write, lock or take an ID in a read-only transaction") if a STABLE
-- function first calls a VOLATILE one after 256 KB of results. The callee only computes: VOLATILE is the default.
-- Got: the second query fails, so its line has "25006" and no rows.
-- Cause: SqlEngine.admitEffects throws NeedsCoordinatorException for the nested call, and
--   RoutedTransaction.startOnReplica reroutes only a first reply. After a PARTIAL one, the refusal reaches the client.
-- Control: the first query, in which the call comes in the first row.
SET client_min_messages = error;
DROP SCHEMA IF EXISTS streamed_volatile_callee CASCADE;
CREATE SCHEMA streamed_volatile_callee;
SET search_path = streamed_volatile_callee;

CREATE TABLE parcel (id int PRIMARY KEY, label text);
INSERT INTO parcel SELECT id, repeat('x', 100) FROM generate_series(1, 20000) id;
CREATE FUNCTION compute_surcharge(parcel_id int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN parcel_id * 2; END';
CREATE FUNCTION compute_price(parcel_id int, oversize_id int) RETURNS int STABLE LANGUAGE plpgsql AS $$
BEGIN
  IF parcel_id = oversize_id THEN
    RETURN compute_surcharge(parcel_id);
  END IF;
  RETURN 1;
END $$;

\o /dev/null
SELECT label, compute_price(id, 1) FROM parcel ORDER BY id;
\echo control :SQLSTATE :ROW_COUNT
SELECT label, compute_price(id, 15000) FROM parcel ORDER BY id;
\echo late call :SQLSTATE :ROW_COUNT
\o

DROP SCHEMA streamed_volatile_callee CASCADE;
