# Definitions and rows of 0.1.0 can keep a wrong value after an upgrade

Status: fixed

**Found by** a developer (a model), as KB8.

**Symptom.** A time literal without an offset means UTC, `'now'` follows the clock, and `COLLATE "C"` is lost. Duplicates and
conflicting generated values stay.

**Cause.** 0.1.0 stored neither the author's time zone, nor the time of creation, nor the collation.

**Fix.** None is possible for these. The catalog has only the text, the log has key changes and no statements, and commits had no
time. Guessing the zone from stored rows fails, since 0.1.0 read the literal in each using session's zone. Resolving a duplicate
or a conflict means deleting or changing a row that was acknowledged, so those are reported. What could be done: a violated check
[is now found](upgrade-leaves-violated-check.md), and an upgraded node no longer sends a column's collation to a coordinator that
would drop it.

**Cost.** None.

**Later.** Since [cluster version 4](../cluster-version-4.md) such a literal is read in each session's zone, as in 0.1.0; one that an earlier upgrade resolved stays UTC. The rest also keeps 0.1.0's behavior. Test: `LiteralMigrationTest`.
