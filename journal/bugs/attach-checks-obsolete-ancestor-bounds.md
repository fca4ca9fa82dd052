# `ATTACH PARTITION` checked its rows against obsolete bounds

Status: fixed

**Found by** an independent tester (a model), with `attach_checks_obsolete_ancestor_bounds.py`.

**Symptom.** After a wait for a change that narrowed a default partition, rows were attached outside its bounds. Queries missed them, and
the primary key took duplicates.

**Cause.** The other change had locked the default partition without changing its record, so the waiter was not rerun.

**Fix.** As for [the foreign key](partition-removed-under-new-foreign-key.md). `quorate verify` finds rows that are outside their bounds.

**Cost.** One more attempt of a statement that has waited.

**Test.** `SchemaChangePairTest`.
