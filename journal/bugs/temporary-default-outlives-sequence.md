# A temporary table's default failed after another session dropped its sequence

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** After `DROP ... CASCADE`, each `INSERT` got 42P01. PostgreSQL drops the default.

**Cause.** The drop cannot reach another session's definitions.

**Fix.** From cluster version 3, where a claim prevents renames, `TemporaryObjects.overlay` omits a default that names a missing
relation. A [later fix](temporary-default-uses-recreated-sequence.md) identifies that by its OID. Refusing the drop
was rejected: one pooled session could block a migration.

**Cost.** One parse of each such default for each new catalog.

**Test.** `TemporaryTableTest.anotherSessionDropsADefaultWithItsSequence`.
