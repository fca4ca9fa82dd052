"""An open transaction on a node that was removed and added again reads its temporary table as empty, and commits.

Trigger: no fault. A READ COMMITTED transaction that has only read stays open while the operator removes its node, and adds
  it again over 10 s later.
Expected: the session ends with 57P01, as one between transactions does.
Got: the table is empty with no error, so DELETE FROM shipment WHERE id NOT IN (SELECT id FROM kept) deletes every row of a
  permanent table, and commits.
Cause: the coordinator's TemporaryStorageCollector frees the storage of a removed node. TemporaryStorageCheck.runIfDue,
  which should then end the session, returns at once if a transaction has started.
Control: the node is not removed.
"""
import time

import psycopg

from harness import Cluster, run_check


def check(with_trigger):
    with Cluster() as cluster:
        learner_id, address = 4, f"127.0.0.1:{cluster.base_port + 14}"
        operator = cluster.connect(1)
        operator.execute("CREATE TABLE shipment (id int PRIMARY KEY); INSERT INTO shipment SELECT generate_series(1, 10)")
        cluster.start_node(learner_id)
        operator.execute("SELECT quorate_add_learner(%s, %s)", [learner_id, address])
        cluster.wait_until_ready()
        session = cluster.connect(learner_id)
        session.execute("CREATE TEMPORARY TABLE kept AS SELECT generate_series(1, 9) AS id")
        session.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        assert session.execute("SELECT count(*) FROM kept").fetchone() == (9,)
        if with_trigger:
            operator.execute("SELECT quorate_remove_member(%s)", [learner_id])
        time.sleep(16)
        if with_trigger:
            operator.execute("SELECT quorate_add_learner(%s, %s)", [learner_id, address])
        cluster.wait_until_ready()
        time.sleep(1)
        try:
            kept_count = session.execute("SELECT count(*) FROM kept").fetchone()[0]
            session.execute("DELETE FROM shipment WHERE id NOT IN (SELECT id FROM kept)")
            session.execute("COMMIT")
        except psycopg.errors.AdminShutdown as error:
            print(f"the session got {error.sqlstate}: {error}")
            return None
        row_count = operator.execute("SELECT count(*) FROM shipment").fetchone()[0]
        if (kept_count, row_count) != (9, 9):
            return f"the temporary table had {kept_count} rows and the commit left {row_count} shipments, expected 9 and 9"
        assert not with_trigger, "the coordinator has not freed the table within 16 s"
        return None


run_check(check)
