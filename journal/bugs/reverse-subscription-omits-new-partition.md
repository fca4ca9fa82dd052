# The way back lost the rows of a new partition

Status: fixed

**Found by** an independent tester (a model), with `reverse_subscription_omits_new_partition`.

**Symptom.** The source had 1 of 101 rows, with no error, even after a refresh.

**Cause.** The reverse publication was a fixed list of tables.

**Fix.** It is `FOR ALL TABLES`, and the manual's way back begins with a refresh, which copies each table that the source has ignored.
`publish_via_partition_root` would need no refresh for partitions, but omits the `TRUNCATE` of one, which no later step repairs. The
manual's sequence pipeline also omitted sequences after `RESTART` or `setval(..., false)`, and ignored a failure of its first command.

**Cost.** The source must have every table of the cluster's database. A new table of the cluster needs a replica identity for updates.
PostgreSQL still ignores a new table until the refresh.

**Test.** `MigrateCommandIT.wayBackHasItsOwnSlotAndLaterTablesAndLogsNoPassword`.
