"""A READ COMMITTED statement keeps the lock of a key that it has skipped while it waits for its next row.

Trigger: no fault. A statement of two rows waits for the writer of the first, and then skips that row: ON CONFLICT DO NOTHING
  finds it inserted, or UPDATE finds it deleted. It then waits for the writer of the second row, which writes the first key.
Expected: as in PostgreSQL 15, the skipped key is not locked, and all three transactions commit.
Got: the writer of the second row gets 40P01.
Cause: HeldLocks.discardLastRequest and discardAttempt only note that a lock is not needed. HeldLocks.endStatement releases
  it, so it is held during every later wait of the statement.
Control: the first writer commits before the statement starts.
"""
from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness import Cluster, run_check, wait_until

OPTIONS = "-c default_transaction_isolation=read\\ committed"
# The first writer's statement, the second writer's two statements, and the statement of two rows.
CASES = [
    ("INSERT INTO tag VALUES (3, 0)", "INSERT INTO tag VALUES (4, 0)", "UPDATE tag SET use_count = 1 WHERE id = 3",
     "INSERT INTO tag VALUES (3, 0), (4, 0) ON CONFLICT DO NOTHING"),
    ("DELETE FROM tag WHERE id = 1", "UPDATE tag SET use_count = 1 WHERE id = 2", "INSERT INTO tag VALUES (1, 0)",
     "UPDATE tag SET use_count = use_count + 1")]


def wait_for_blocker(observer, process_id, blocker_id):
    wait_until(lambda: blocker_id in observer.execute("SELECT pg_blocking_pids(%s)", [process_id]).fetchone()[0],
               60, f"the wait for process {blocker_id}")


def run_cases(first_writer, second_writer, batch_writer, observer, with_trigger):
    batch_process_id = batch_writer.info.backend_pid
    first_writer.execute("CREATE TABLE tag (id int PRIMARY KEY, use_count int)")
    violations = []
    for first_write, blocking_write, later_write, batch in CASES:
        first_writer.execute("DELETE FROM tag; INSERT INTO tag VALUES (1, 0), (2, 0)")
        first_writer.execute(f"BEGIN; {first_write}" if with_trigger else first_write)
        second_writer.execute(f"BEGIN; {blocking_write}")
        with ThreadPoolExecutor() as executor:
            future = executor.submit(batch_writer.execute, batch)
            if with_trigger:
                wait_for_blocker(observer, batch_process_id, first_writer.info.backend_pid)
                first_writer.execute("COMMIT")
            wait_for_blocker(observer, batch_process_id, second_writer.info.backend_pid)
            try:
                second_writer.execute(later_write)
            except psycopg.errors.DeadlockDetected:
                violations.append(f"{later_write} got 40P01")
            second_writer.execute("COMMIT")
            try:
                future.result(timeout=30)
            except psycopg.errors.DeadlockDetected:
                violations.append(f"{batch} got 40P01")
    return "; ".join(violations) or None


def check(with_trigger):
    with Cluster() as cluster:
        return run_cases(*(cluster.connect(node_id, options=OPTIONS) for node_id in (1, 2, 3, 1)), with_trigger)


if __name__ == "__main__":
    run_check(check)
