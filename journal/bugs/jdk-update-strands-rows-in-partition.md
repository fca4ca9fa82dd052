# `quorate verify` missed rows outside the bounds of their partition

Status: fixed

**Found by** an independent tester (a model), with `jdk_update_strands_rows_in_partition.py`.

**Symptom.** After a change of time zone rules, a row whose partition key has `AT TIME ZONE` was in the wrong partition. Queries that prune missed it, and `quorate verify` exited with 0.

**Cause.** Nothing compared rows with their bounds.

**Fix.** `TableVerifier` does, whatever has misplaced them. The rows are not moved: the new key may have no partition, and a move fires foreign key actions. PostgreSQL also leaves them and prunes; that is from its design, and was not run.

**Cost.** One more scan of each partition in `quorate verify`.

**Test.** `TimeZoneDataTest.verificationFindsARowThatOtherRulesHaveRouted`.
