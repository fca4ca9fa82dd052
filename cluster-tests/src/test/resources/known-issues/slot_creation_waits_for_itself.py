"""pg_create_logical_replication_slot waits for its own transaction without limit.

Trigger: no fault. A READ COMMITTED block has an intent lock on a published table but has written no row: an UPDATE matched
  nothing. LOCK TABLE IN ROW EXCLUSIVE MODE and FOR KEY SHARE do the same. It then creates the first slot since a schema change.
Expected: the slot is created, as in PostgreSQL 15, or the call gets 25001, as it does after a write.
Got: the call does not return. Here statement_timeout ends it after 5 s.
Cause: SlotFunctions.createSlot refuses only if Transaction.hasEffects, which ignores locks. WriterBarrier.awaitWriters waits for
  the holders of intent locks in a transaction of its own, so deadlock detection sees no cycle.
Control: the UPDATE matches a row.
"""
import psycopg

from harness import Cluster, run_check


def check(with_trigger):
    with Cluster() as cluster:
        connection = cluster.connect(1)
        connection.execute("""CREATE TABLE shipment (id int PRIMARY KEY, status text); INSERT INTO shipment VALUES (1, 'new');
                              CREATE PUBLICATION ledger FOR TABLE shipment""")
        connection.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        connection.execute(f"UPDATE shipment SET status = 'open' WHERE status = '{'absent' if with_trigger else 'new'}'")
        connection.execute("SET statement_timeout = '5s'")
        try:
            connection.execute("SELECT pg_create_logical_replication_slot('billing', 'pgoutput')")
        except psycopg.errors.QueryCanceled:
            return "the creation of the slot still waited after 5 s, with no other session"
        except psycopg.errors.ActiveSqlTransaction:
            pass
        return None


if __name__ == "__main__":
    run_check(check)
