# A temporary table from a rolling upgrade lost its default when the sequence was renamed

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** `upgrade_drops_temporary_default.py`: a temporary table was created at cluster version 2 with a default on a permanent
sequence. At version 3, another session renamed the sequence, and an `INSERT` stored NULL. d28f5e9 gave 42P01.

**Cause.** The [removal of a dropped sequence's default](temporary-default-outlives-sequence.md) took each missing relation for a
dropped one at version 3, where claims prevent renames. A table from version 2 has no claims.

**Fix.** The default is removed only if its definition [has the OID](temporary-default-uses-recreated-sequence.md) of a relation that no longer
exists. Otherwise the `INSERT` gets 42P01 until the name exists again. The first fix accepted a claim on any dropped object, which
`upgrade_drops_temporary_default_after_other_drop.py` defeated. The second stored the name in each claim, and missed a recreated sequence.

**Not chosen.** Claiming at the session's first statement under version 3, since the rename can precede it.

**Cost.** A table from version 2 gets 42P01 after `DROP ... CASCADE` too.

**Later.** Since [cluster version 4](../cluster-version-4.md), these releases cannot share a cluster with a later one, so the code and the tests for that are deleted.
