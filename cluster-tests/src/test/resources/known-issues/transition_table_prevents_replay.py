"""A transaction that has fired a trigger with a transition table gets 40001 in every failover.

Trigger: an open transaction has updated one row of a table whose statement trigger copies NEW TABLE to an audit table.
  The coordinator is killed. There is no other client.
Expected: COMMIT succeeds.
Got: 40001, "the transaction was aborted because its coordinator changed or became unreachable".
Cause: FromBinder binds a transition table with bindComputed, which is meant for system catalogs, and adds
  Effect.PREVENTS_REPLAY.
Control: a row trigger writes the same audit row.
"""
import psycopg

from harness import Cluster, run_check


def check(with_trigger):
    source, clause = ("new_rows.* FROM new_rows", "REFERENCING NEW TABLE AS new_rows") if with_trigger else ("NEW.*", "FOR EACH ROW")
    with Cluster() as cluster:
        session = cluster.connect(cluster.get_followers()[0])
        session.execute(f"""CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 0);
            CREATE TABLE audit (id int, balance int);
            CREATE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit SELECT {source}; RETURN NULL; END $$;
            CREATE TRIGGER write_audit AFTER UPDATE ON account {clause} EXECUTE FUNCTION write_audit()""")
        session.execute("BEGIN; UPDATE account SET balance = balance + 1 WHERE id = 1")
        cluster.kill_node(cluster.get_coordinator())
        cluster.get_coordinator()
        try:
            session.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            return f"COMMIT got 40001: {error.diag.message_primary}"
        rows = session.execute("SELECT * FROM audit").fetchall()
        return None if rows == [(1, 1)] else f"audit has {rows}; expected [(1, 1)]"


if __name__ == "__main__":
    run_check(check)
