# A temporary table from a rolling upgrade can lose its default when the sequence is renamed

Status: open

**Found by** an independent tester (a model).

**Symptom.** `upgrade_drops_temporary_default.py`: a temporary table was created at cluster version 2 with a default on a permanent
sequence. At version 3, another session renamed the sequence, and an `INSERT` stored NULL. d28f5e9 gave 42P01.

**Cause.** The [removal of a dropped sequence's default](temporary-default-outlives-sequence.md) took each missing relation for a
dropped one at version 3, where claims prevent renames. A table from version 2 has no claims.

**Partial fix.** The default is removed only if the table's session has a claim on an object that no longer exists. Otherwise the `INSERT`
gets 42P01 until the name exists again.

**Not chosen.** Claiming at the session's first statement under version 3, since the rename can precede it. A flag in the
definitions would change the forwarding format.

**Cost.** One scan of all claims for each new catalog, only while a default names a missing relation. A table without claims gets
42P01 after `DROP ... CASCADE` too.

**Why it stays open.** `upgrade_drops_temporary_default_after_other_drop.py`: the claim has no name, so a session that has both an
unclaimed sequence renamed and, after later temporary DDL, a claimed object dropped still loses the first default. An exact fix needs
the name in the claim or the OID in the definition, and either changes a format. Comparing the numbers of missing names and missing
claims is not exact, since a dropped schema or enum is a missing claim too. Neither was tried.

**Test.** `TemporaryUpgradeTest`, whose `defaultIsKeptWhenAnotherSequenceOfItsSessionIsDropped` is expected to fail.
