"""SET LOCAL or SET CONSTRAINTS in a function gives its transaction 40001 in every failover.

Trigger: an open transaction has called a function that runs SET LOCAL and updates one row. The coordinator is killed.
  There is no other client.
Expected: COMMIT succeeds.
Got: 40001, "the transaction was aborted because its coordinator changed or became unreachable".
Cause: executeAtomically in EngineStatements calls forbidReplay for every nested statement that is no data statement or CALL.
Control: the client sends the same statements itself.
"""
import psycopg

from harness import Cluster, run_check

STATEMENTS = ["SET LOCAL lock_timeout = '20s'", "SET CONSTRAINTS ALL DEFERRED"]


def check(with_trigger):
    with Cluster() as cluster:
        sessions = [cluster.connect(cluster.get_followers()[0]) for _ in STATEMENTS]
        sessions[0].execute("CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (0, 0), (1, 0)")
        bodies = [f"{statement}; UPDATE account SET balance = balance + 1 WHERE id = {index};" for index, statement in enumerate(STATEMENTS)]
        for index, body in enumerate(bodies):
            sessions[0].execute(f"CREATE FUNCTION deposit_{index}() RETURNS void LANGUAGE plpgsql AS $$ BEGIN {body} END $$")
        for index, session in enumerate(sessions):
            session.execute(f"BEGIN; SELECT deposit_{index}()" if with_trigger else f"BEGIN; {bodies[index]}")
        cluster.kill_node(cluster.get_coordinator())
        cluster.get_coordinator()
        violations = []
        for statement, session in zip(STATEMENTS, sessions):
            try:
                session.execute("COMMIT")
            except psycopg.errors.SerializationFailure:
                violations.append(f"40001 after {statement}")
        return "; ".join(violations) or None


if __name__ == "__main__":
    run_check(check)
