"""EXCEPTION WHEN lock_not_available does not catch the timeout if lock_timeout is set inside its block.

Trigger: no fault. A function runs BEGIN SET LOCAL lock_timeout = '100ms'; UPDATE ...; EXCEPTION WHEN
  lock_not_available THEN ... while another session holds the row. set_config, and the SET clause of a called
  function, do the same.
Expected: the handler runs, and the function returns 'busy', as in PostgreSQL 15.
Got: the statement fails with 55P03.
Cause: Activation.createSavepoint moves the statement to a worker only if lock_timeout is set when the block starts.
  Otherwise the wait ends the attempt on the event loop, and times out where no handler sees it.
Control: lock_timeout is set before the block.
"""
import psycopg

from harness import Cluster, run_check

UPDATE = "UPDATE account SET balance = balance + 1 WHERE id = 1;"
BODIES = [f"SET LOCAL lock_timeout = '100ms'; {UPDATE}", f"PERFORM set_config('lock_timeout', '100ms', true); {UPDATE}",
          "PERFORM deposit_with_timeout();"]


def run_cases(caller, holder, with_trigger):
    caller.execute(f"""
        CREATE TABLE account (id int PRIMARY KEY, balance int);
        INSERT INTO account VALUES (1, 0);
        CREATE FUNCTION deposit_with_timeout() RETURNS void LANGUAGE sql SET lock_timeout = '100ms' AS '{UPDATE}'""")
    holder.execute("BEGIN; SELECT FROM account WHERE id = 1 FOR UPDATE")
    violations = []
    for body in BODIES:
        caller.execute(f"""
            CREATE OR REPLACE FUNCTION try_deposit() RETURNS text LANGUAGE plpgsql AS $$
            BEGIN
              {"" if with_trigger else "SET LOCAL lock_timeout = '100ms';"}
              BEGIN
                {body}
                RETURN 'done';
              EXCEPTION WHEN lock_not_available THEN
                RETURN 'busy';
              END;
            END $$""")
        try:
            result = caller.execute("SELECT try_deposit()").fetchone()[0]
        except psycopg.errors.LockNotAvailable as error:
            result = error.sqlstate
        if result != "busy":
            violations.append(f"{body.split(';')[0]}: got {result}, expected busy")
    return "; ".join(violations) or None


def check(with_trigger):
    with Cluster() as cluster:
        return run_cases(*(cluster.connect(node_id) for node_id in cluster.get_followers()[:2]), with_trigger)


if __name__ == "__main__":
    run_check(check)
