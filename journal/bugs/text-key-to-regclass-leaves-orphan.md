# A foreign key from text to regclass left an orphan

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** After a rename, the child's text no longer denoted its parent row.

**Cause.** Any implicit cast qualified for a foreign key, and this one looks up a name.

**Fix.** A new key or column type gets 42804, as in PostgreSQL. An existing key still works as it did.

**Test.** `foreign-key-types.sql`.
