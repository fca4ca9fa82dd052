# A literal that an unapplied migration makes a time value is read at its first use

Status: documented difference

**Found by** a developer (a model), while fixing [a related bug](prepared-literal-uses-later-time-zone.md).

**Symptom.** A column changes from `text` to `timestamptz`. A session on a lagging follower parses an INSERT of a literal in UTC, and first
executes it in Asia/Tokyo. The stored instant is nine hours early.

**Cause.** Parse waits for a confirmed analysis only if the node's applied catalog shows a literal that depends on the time zone or the clock.

**Fix.** None. It needs a quorum round for every Parse with a string literal, or a later analysis with the settings and clock of Parse. Neither was tried.

**Cost.** None.

**Test.** None, since [PostgreSQL has no single result](../../docs/compatibility.md#where-postgresql-has-no-single-result) either.
