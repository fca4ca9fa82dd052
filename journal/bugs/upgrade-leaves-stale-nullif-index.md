# An index missed rows if its function reached NULLIF through a stable routine

Status: fixed

**Found by** an independent tester (a model): `upgrade_leaves_stale_nullif_index.py`.

**Symptom.** After an upgrade from 8459effd, an index scan found none of 2,000 rows.

**Cause.** Only immutable and SQL-standard bodies kept the domain of `NULLIF`, but those can call any routine.

**Fix.** Every routine keeps it until version 5, whose raise [marks the routines](../cluster-version-5.md#the-raise) that an index can reach.

**Cost.** Other routines get PostgreSQL's type only from version 5.

**Test.** `Version5ResultsTest.indexFindsItsRows`.
