"""A transaction that only reads gets 40001 from a conflict if it calls a function of the default volatility.

Trigger: no fault, default settings. BEGIN; SELECT balance; another session updates that row; SELECT f(); COMMIT.
  f is VOLATILE, and reads another table or only computes. The first 20 transactions succeed, by the hand-over.
Expected: every transaction commits, as in PostgreSQL 15 at SERIALIZABLE.
Got: from the 21st on, the call or the COMMIT gets 40001.
Cause: LocalExecution.execute counts each call as a write, by Effect.WRITES_UNCOUNTED_ROWS of
  RoutineInvoker.VOLATILE_EFFECTS. A failed confirmation or commit then has no fallback to ReplicaExecution.Mode.STALE.
Control: the functions are STABLE.
"""
import psycopg

from harness import Cluster, run_check

TRANSACTION_COUNT = 40


def run_cases(reader, writer, with_trigger):
    volatility = "" if with_trigger else "STABLE"
    writer.execute(f"""
        CREATE TABLE account (id int PRIMARY KEY, balance int);
        CREATE TABLE currency (id int PRIMARY KEY, rate int);
        INSERT INTO account VALUES (1, 0);
        INSERT INTO currency VALUES (1, 2);
        CREATE FUNCTION get_rate() RETURNS int {volatility} LANGUAGE sql AS 'SELECT rate FROM currency WHERE id = 1';
        CREATE FUNCTION get_fee() RETURNS int {volatility} LANGUAGE plpgsql AS 'BEGIN RETURN 5; END'""")
    violations = []
    for function_name in ("get_rate", "get_fee"):
        failure_count = 0
        for _ in range(TRANSACTION_COUNT):
            try:
                reader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
                reader.execute("SELECT balance FROM account WHERE id = 1")
                writer.execute("UPDATE account SET balance = balance + 1 WHERE id = 1")
                reader.execute(f"SELECT {function_name}()")
                reader.execute("COMMIT")
            except psycopg.errors.SerializationFailure:
                failure_count += 1
                reader.execute("ROLLBACK")
        if failure_count:
            violations.append(f"{function_name}(): {failure_count} of {TRANSACTION_COUNT} reading transactions got 40001")
    return "; ".join(violations) or None


def check(with_trigger):
    with Cluster() as cluster:
        return run_cases(*(cluster.connect(node_id) for node_id in cluster.get_followers()[:2]), with_trigger)


if __name__ == "__main__":
    run_check(check)
