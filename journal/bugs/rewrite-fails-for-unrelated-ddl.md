# A rewrite that added a `serial` column got 40001 from unrelated DDL

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** `ALTER TABLE ... ALTER ... TYPE, ADD ... serial` failed on a large table.

**Cause.** The sequence was first locked after a loader had forbidden reruns, and a new write lock needed the newest schema.

**Fix.** A schema change reruns only if that sequence or table was redefined.

**Failed attempts.** None.

**Cost.** None.

**Test.** `ObsoletePlanTest.rewriteThatFirstUsesASequenceAfterItsLoadOutlastsAnUnrelatedSchemaChange`.
