"""At READ COMMITTED READ ONLY, the queries of a VOLATILE function all read the snapshot of the calling statement.

Trigger: no fault. BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY; SELECT read_after_lock(), which waits for an
  advisory lock and then counts rows. The lock's holder inserts a row and commits. A function that polls for a row
  never finds it either.
Expected: 1, as in PostgreSQL 15, where each query of a VOLATILE function has a new snapshot.
Got: 0, although the commit was acknowledged before the query started.
Cause: ReadOnlyTransaction.runNestedStatement keeps the snapshot. BufferingTransaction refuses a nested statement at
  READ COMMITTED for that reason, but a READ ONLY transaction stays on the replica.
Control: the transaction is not READ ONLY.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, run_check, wait_until


def run_cases(reader, writer, with_trigger):
    writer.execute("""
        CREATE TABLE job (id int PRIMARY KEY);
        CREATE FUNCTION read_after_lock() RETURNS bigint LANGUAGE plpgsql AS $$
        BEGIN
          PERFORM pg_advisory_xact_lock_shared(1);
          RETURN (SELECT count(*) FROM job);
        END $$""")
    process_id = reader.info.backend_pid
    writer.execute("BEGIN ISOLATION LEVEL READ COMMITTED; SELECT pg_advisory_xact_lock(1); INSERT INTO job VALUES (1)")
    reader.execute(f"BEGIN ISOLATION LEVEL READ COMMITTED {'READ ONLY' if with_trigger else ''}")
    with ThreadPoolExecutor() as executor:
        call = executor.submit(reader.execute, "SELECT read_after_lock()")
        try:
            wait_until(lambda: writer.execute("SELECT pg_blocking_pids(%s)", [process_id]).fetchone()[0], description="the lock wait")
        finally:
            writer.execute("COMMIT")
        row_count = call.result(timeout=30).fetchone()[0]
    return None if row_count == 1 else f"read_after_lock() counted {row_count} rows, expected 1"


def check(with_trigger):
    with Cluster() as cluster:
        return run_cases(*(cluster.connect(node_id) for node_id in cluster.get_followers()[:2]), with_trigger)


if __name__ == "__main__":
    run_check(check)
