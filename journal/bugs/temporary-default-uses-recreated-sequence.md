# A temporary table's dropped default returns with a new sequence of the same name

Status: fixed

**Found by** an independent tester (a model), with `temporary_default_uses_recreated_sequence.py`.

**Symptom.** Another session drops the sequence with `CASCADE` and creates one of its name. An `INSERT` draws from the new one; PostgreSQL stores NULL.

**Cause.** The definition had only the name, and `TemporaryObjects.overlay` [omitted the default](temporary-default-outlives-sequence.md) only while that was missing.

**Fix.** From cluster version 3, a temporary table's record ends with the OIDs that its defaults name (`DefaultReferences`), and the overlay
omits a default whose OID is gone. This replaces [the names in claims](temporary-default-lost-after-upgrade.md). A claim has the old OID too,
but overlays are cached by their definitions, and a `SET DEFAULT` that names the new sequence would have given equal ones.

**Cost.** Eight bytes for each reference, in a versioned suffix that earlier builds ignore. A definition that an earlier build wrote has
none until its session's next temporary DDL, so its default gets 42P01 while the name is missing, and then uses the new sequence.

**Test.** `TemporaryTableTest.droppedDefaultIgnoresARecreatedSequenceUntilItIsSetAgain`.
