# A literal that an unapplied migration made a time value was read at its first use

Status: fixed

**Found by** a developer (a model), while fixing [a related bug](prepared-literal-uses-later-time-zone.md).

**Symptom.** A column changes from `text` to `timestamptz`. A session on a lagging follower parses an INSERT of a literal in UTC, and first
executes it in Asia/Tokyo. The stored instant was nine hours early. f2498dd1 deleted the test and called that a difference, but PostgreSQL has
one result.

**Cause.** Parse waited for a confirmed analysis only if the node's applied catalog showed a literal that depends on the time zone or the clock.

**Fix.** Parse also waits if a string has two groups of digits, three digits in a row or a word such as `now`
(`SqlStatement.mayHaveTimeLiteral`). Such a statement also keeps its text, so that it gets fixed values if a later migration makes the literal a
time value. Every analysis of a data statement now has its tables' digest: without one, a column that changed from `timestamptz` to `text` got
the resolved text of the literal.

**Cost.** A quorum round for a named Parse of such a statement, a read of the applied schema version at each Bind, and one analysis after each
schema change. The ledger has no such literal. Not measured.

**Test.** `PreparedLiteralLagTest.parseKeepsItsTimeZoneAfterAnUnappliedTypeChange`,
`PreparedStatementChangeTest.literalKeepsTheTimeZoneOfItsFirstUseAsATimeValue` and `literalIsReadAgainAfterItsColumnBecameText`.
