# A type change of both sides of a partitioned table's key to itself failed

Status: fixed

**Found by** an independent tester (a model), with `self_referencing_partitions_refuse_type_change.sql`.

**Symptom.** It got 42804 or 23503, although the result was valid.

**Cause.** Each partition was checked before the next was converted.

**Fix.** `PartitionAlteration.changeColumnTypes` checks after all conversions.

**Cost.** A violation is reported later.

**Test.** `PartitionTest`.
