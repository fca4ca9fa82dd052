"""`quorate archive list` shows a plain COPY into an empty table as "all rows discarded", with more rows than it wrote.

Trigger: COPY of 600,000 rows into an empty table, which turns into a bulk load. The control copies 1,000 rows.
Expected: "manifest_line: 600000 written".
Got: "schema change; manifest_line: all rows discarded, N written", with N well over 600,000. With --largest such a
    line ranks above every DELETE, so an operator who looks for a mistaken TRUNCATE finds a harmless load.
Cause: The COPY logs its first rows as ordinary writes, then deletes their key range and loads all rows again into new
    storage. CommitScanner.summarizeCommit adds up both under the table's name, and takes the range deletion of a table
    that had no committed row for a discard.
"""
import re
import subprocess

from harness import QUORATE_HOME, Cluster, run_check, wait_until


def check(with_trigger):
    row_count = 600_000 if with_trigger else 1_000
    with Cluster(node_count=1, memory="1g") as cluster:
        connection = cluster.connect(1)
        connection.execute("CREATE TABLE manifest_line (id int PRIMARY KEY, description text)")
        directory = cluster.directory / "log"
        archiver = subprocess.Popen(
            [QUORATE_HOME / "bin/quorate", "archive", "run", directory, "--hosts", f"127.0.0.1:{cluster.get_sql_port(1)}"],
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            wait_until((directory / "tables.json").exists, description="start of the archiver")
            with connection.cursor().copy("COPY manifest_line FROM STDIN") as copy:
                copy.write("".join(f"{number}\tpallet {number}\n" for number in range(row_count)))

            def find_listed_line():
                output = cluster.run_command("archive", "list", directory, "--table", "manifest_line").stdout
                return re.search(r"(schema change; )?manifest_line: .*", output)
            line = wait_until(find_listed_line, description="listing of the COPY").group()
        finally:
            archiver.kill()
            archiver.wait()
        if "discarded" in line or f" {row_count} written" not in line:
            return f"expected 'manifest_line: {row_count} written', got '{line}'"
        return None


run_check(check)
