"""A serializable FOR UPDATE by primary key locks no absent key of a partitioned table.

Trigger: no fault. A transaction runs SELECT ... WHERE id = $1 FOR UPDATE on a partitioned table, finds no row, and means to
  insert it. Another session inserts that key.
Expected: the other INSERT waits, as it does for an ordinary table, and the first transaction commits.
Got: the other INSERT commits at once, and the first transaction gets 40001. No wrong result commits.
Cause: LockPlanner.planLocks locks the key itself only if its input is a PointLookup. In a generic plan, a partitioned table has a
  PartitionScan, so LockRows locks only the rows that exist.
Control: the table is not partitioned.
"""
import psycopg

from harness import Cluster, run_check

TABLE = "CREATE TABLE account (id int PRIMARY KEY, balance int)"
PARTITIONS = """ PARTITION BY HASH (id);
CREATE TABLE account_0 PARTITION OF account FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE account_1 PARTITION OF account FOR VALUES WITH (MODULUS 2, REMAINDER 1)"""


def check(with_trigger):
    with Cluster() as cluster:
        locker, inserter = cluster.connect(1), cluster.connect(2)
        locker.execute(TABLE + (PARTITIONS if with_trigger else ""))
        inserter.execute("SET lock_timeout = '2s'")
        locker.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        locker.execute("SELECT * FROM account WHERE id = %s FOR UPDATE", [1])
        try:
            inserter.execute("INSERT INTO account VALUES (1, 0)")
        except psycopg.errors.LockNotAvailable:
            return None
        return "another session inserted the key that FOR UPDATE should have locked"


if __name__ == "__main__":
    run_check(check)
