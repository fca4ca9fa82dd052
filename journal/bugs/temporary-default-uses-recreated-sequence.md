# A temporary table's dropped default returns with a new sequence of the same name

Status: open

**Found by** an independent tester (a model), with `temporary_default_uses_recreated_sequence.py`.

**Symptom.** Another session drops the sequence with `CASCADE` and creates one of its name. An `INSERT` draws from the new one; PostgreSQL stores NULL.

**Cause.** The definition has only the name, and `TemporaryObjects.overlay` [omits the default](temporary-default-outlives-sequence.md) only while that is missing.

**Why it stays open.** The session's claim has the old OID, but `CatalogStore` caches an overlay by the permanent catalog and the definitions alone.
By reading, a `SET DEFAULT` that names the new sequence gives equal definitions, so it would get the cached overlay and store NULL.
A fix needs the OID in the definitions, which changes the forwarding format.

**Test.** `KnownDifferencesTest.temporaryDefaultIgnoresARecreatedSequence` is expected to fail.
