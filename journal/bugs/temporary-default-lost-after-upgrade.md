# A temporary table from a rolling upgrade lost its default when the sequence was renamed

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** `upgrade_drops_temporary_default.py`: a temporary table was created at cluster version 2 with a default on a permanent
sequence. At version 3, another session renamed the sequence, and an `INSERT` stored NULL. d28f5e9 gave 42P01.

**Cause.** The [removal of a dropped sequence's default](temporary-default-outlives-sequence.md) took each missing relation for a
dropped one at version 3, where claims prevent renames. A table from version 2 has no claims.

**Fix.** The default is removed only if the table's session has a claim on a relation of that name that no longer exists. Otherwise the `INSERT`
gets 42P01 until the name exists again. The first fix accepted a claim on any dropped object, which
`upgrade_drops_temporary_default_after_other_drop.py` defeated. A claim's value now has a format version and the name after its first byte,
which is all that earlier builds read.

**Not chosen.** Claiming at the session's first statement under version 3, since the rename can precede it. A flag in the
definitions would change the forwarding format.

**Cost.** One scan of all claims for each new catalog and each default that names a missing relation. A table without claims gets
42P01 after `DROP ... CASCADE` too. A claim that an earlier build of version 3 wrote has no name, and matches any until its session's next temporary DDL.

**Test.** `TemporaryUpgradeTest`.
