# The raise to version 5 changed the results of partition keys

Status: open

**Found by** an independent tester (a model): `upgrade_changes_partition_key_results.py`.

**Symptom.** Rows were outside their partitions, and pruning missed them.

**Cause.** The rewrite did not override an explicit collation, changed polymorphic calls, and cannot reach into a body or keep a
domain.

**Fix.** The first two are corrected. Any other affected key becomes `COALESCE(key, key)`, which no query has, so nothing is
pruned and answers are right. Its rows can still be outside their bounds, which `quorate verify` reports, and a dump fails to
restore them. Evaluating the key by version 4's rules needs routines that are compiled for either version, and was not attempted.

**Cost.** Such a table, also one whose results did not change, is no longer pruned.

**Test.** `Version5ResultsTest.queryFindsTheRowsOfAnAffectedPartitionKey`; `partitionKeyKeepsTheResultOfABody` is expected to
fail.
