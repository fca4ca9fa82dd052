# The raise to version 5 changed the results of partition keys

Status: fixed

**Found by** an independent tester (a model): `upgrade_changes_partition_key_results.py`.

**Symptom.** Rows were outside their partitions, and pruning missed them.

**Cause.** The rewrite did not override an explicit collation, changed polymorphic calls, and cannot reach into a body or keep a
domain.

**Fix.** A first attempt turned the keys that it could not rewrite into `COALESCE(key, key)`. That ended their pruning, and left rows outside their bounds.
The raise now [keeps the earlier rules of the routines that stored expressions can reach](../cluster-version-5.md#the-raise).

**Cost.** Those routines keep the results of version 4 until they are replaced or their mark is reset.

**Test.** `Version5ResultsTest.generatedColumnCheckAndPartitionKeyKeepTheirResults`.
