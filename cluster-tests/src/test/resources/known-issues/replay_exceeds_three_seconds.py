"""After a failover, a transaction's next write waits while all its earlier statements run again, however long they took.

Trigger: a transaction on a follower has run INSERT ... SELECT statements for 8 s. The coordinator is killed, and the client
  sends a one-row INSERT.
Expected: the INSERT succeeds or gets 40001 within 3 s.
Got: it takes about as long as the earlier statements.
Cause: ReplayRecord.hasRoomFor limits a replay to 128 statements and 256 KB of text, but not in time or work, and
  CoordinatorLink.recover replays any such record before the client's request.
Control: there is no earlier write.
"""
import time

import psycopg

from harness import Cluster, run_check

WRITE_SECONDS = 8


def check(with_trigger):
    with Cluster() as cluster:
        session = cluster.connect(cluster.get_followers()[0])
        session.execute("CREATE TABLE job (id int PRIMARY KEY)")
        session.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        deadline, row_count = time.monotonic() + (WRITE_SECONDS if with_trigger else 0), 1_000_000
        while time.monotonic() < deadline:
            session.execute(f"INSERT INTO job SELECT count(md5(n::text)) FROM generate_series(1, {row_count}) n")
            row_count += 500_000
        cluster.kill_node(cluster.get_coordinator())
        cluster.get_coordinator()
        start_time = time.monotonic()
        try:
            session.execute("INSERT INTO job VALUES (0)")
            is_replayed = True
        except psycopg.errors.SerializationFailure:
            is_replayed = False
        elapsed_seconds = time.monotonic() - start_time
        if elapsed_seconds >= 3:
            return f"the INSERT took {elapsed_seconds:.1f} s after the election, expected under 3"
        assert not (with_trigger and is_replayed), "the replay was much faster than the first run"
        return None


run_check(check)
