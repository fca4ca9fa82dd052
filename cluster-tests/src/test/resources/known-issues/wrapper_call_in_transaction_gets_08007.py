"""Under the JDBC wrapper, a CALL inside a transaction gets 08007 when its node fails, and the connection closes.

Trigger: autocommit is off, the connection's node is killed, and the next statement is a CALL.
Expected: 40001, since a procedure cannot commit in a block; the retry commits on the next node.
Got: 08007, "the outcome is unknown", with no ID to ask for, which the manual's retry loop throws to the application.
  The retry gets 08003, since the connection has closed instead of moving.
Cause: SqlKind.classifyStatement gives SESSION to CALL and {call}, and ConnectionHandler.run reports 08007 for that kind
  without looking at inTransaction.
Control: the statement is the procedure's INSERT.
"""
import os
import subprocess
import threading
from pathlib import Path

from harness import QUORATE_HOME, Cluster, run_check


def run_client(cluster, handle_request, *arguments):
    """Returns the client's output lines. After "request NODE_ID", the client waits for handle_request(node_id)."""
    hosts = ",".join(f"127.0.0.1:{cluster.get_sql_port(node_id)}" for node_id in cluster.node_ids)
    jars = [QUORATE_HOME / f"cli/target/lib/{name}.jar" for name in ("quorate-jdbc", "postgresql")]
    client = subprocess.Popen(
        [Path(os.environ["JAVA_HOME"]) / "bin/java", "-cp", ":".join(map(str, jars)), Path(__file__).with_name("CallInTransactionClient.java"),
         f"jdbc:quorate://{hosts}/quorate?user=quorate", *arguments],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    watchdog = threading.Timer(90, client.kill)
    watchdog.start()
    lines = []
    try:
        for line in client.stdout:
            print(line, end="")
            lines.append(line.strip())
            if line.startswith("request"):
                handle_request(int(line.split()[1]))
                print(file=client.stdin, flush=True)
        assert client.wait() == 0, f"the client exited with {client.returncode}"
    finally:
        watchdog.cancel()
        client.kill()
    return lines


def check(with_trigger):
    with Cluster() as cluster:
        cluster.connect(1).execute("""
            CREATE TABLE payment (id int);
            CREATE PROCEDURE add_payment(id int) LANGUAGE sql AS 'INSERT INTO payment VALUES (id)'""")
        lines = run_client(cluster, cluster.kill_node, "CALL add_payment(1)" if with_trigger else "INSERT INTO payment VALUES (1)")
        return None if lines[1] == "40001" else f"expected 40001, got {lines[1:]}"


if __name__ == "__main__":
    run_check(check)
