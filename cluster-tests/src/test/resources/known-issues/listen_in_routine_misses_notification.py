"""A session whose LISTEN runs in a procedure, function or DO block misses the notifications that commit before the reply.

Trigger: no fault. A procedure runs LISTEN and COMMIT, and then waits for a lock. Meanwhile another session commits a NOTIFY.
Expected: as in PostgreSQL 15, the session gets the notification, since its LISTEN committed first.
Got: it is never delivered.
Cause: Session.followChannels subscribes only when the client's statement has ended, while NotificationDispatcher.onMessages
  drops the notifications of a channel that has no subscribed queue when the node applies the commit.
Control: the session first runs LISTEN as a statement of its own.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, run_check, wait_until


def connect_listener(cluster, node_id):
    connection, payloads = cluster.connect(node_id), []
    connection.add_notify_handler(lambda notification: payloads.append(notification.payload))
    return connection, payloads


def wait_for_payload(connection, payloads, payload):
    wait_until(lambda: connection.execute("SELECT 1") and payload in payloads, description=f"the delivery of {payload!r}")


def check(with_trigger):
    with Cluster() as cluster, ThreadPoolExecutor() as executor, cluster.connect(1) as notifier:
        notifier.execute("""
            CREATE TABLE worker (name text);
            CREATE PROCEDURE start_worker() LANGUAGE plpgsql AS $$
              BEGIN LISTEN jobs; INSERT INTO worker VALUES ('first'); COMMIT; PERFORM pg_advisory_xact_lock(1); END $$""")
        worker, worker_payloads = connect_listener(cluster, 2)
        observer, observer_payloads = connect_listener(cluster, 2)
        observer.execute("LISTEN jobs")
        if not with_trigger:
            worker.execute("LISTEN jobs")
        notifier.execute("SELECT pg_advisory_lock(1)")
        call = executor.submit(worker.execute, "CALL start_worker()")
        wait_until(lambda: notifier.execute("SELECT FROM worker").rowcount, description="the procedure's commit")
        notifier.execute("NOTIFY jobs, 'during the call'")
        wait_for_payload(observer, observer_payloads, "during the call")
        notifier.execute("SELECT pg_advisory_unlock(1)")
        call.result()
        notifier.execute("NOTIFY jobs, 'after the call'")
        wait_for_payload(worker, worker_payloads, "after the call")
        return None if "during the call" in worker_payloads else f"the procedure's session got only {worker_payloads}"


if __name__ == "__main__":
    run_check(check)
