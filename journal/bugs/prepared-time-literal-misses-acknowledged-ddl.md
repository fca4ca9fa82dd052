# A prepared statement's time literal kept its value just after an acknowledged migration

Status: fixed

**Found by** a developer (a model), who looked for the cause of [the enum literal's bug](prepared-enum-literal-misses-acknowledged-ddl.md)
elsewhere.

**Symptom.** A session on a follower prepares a statement with `'2026-06-01'::timestamptz` and changes its time zone. Another
session alters the statement's table. An `EXECUTE` right after that acknowledgment still has the value from `PREPARE`: in 20 of 20
trials on three nodes, and in none after a delay of 0.3 s. PostgreSQL reads the literal again at once.

**Cause.** `StatementDispatcher.getCurrent` reads the client's text again only when the node's applied schema version has changed,
and that lags acknowledged commits. The [earlier fix](kb12-prepared-literals.md) is thus incomplete; before it the value never changed.

**Fix.** The applied version now suffices only while the client's text would give the same values: the time zone is the one that they were
read in, and none came from the clock. Otherwise each Bind or `EXECUTE` analyzes the statement, in its transaction or at a read index, and
a forwarded batch ends before it. That also ends a variant in which a transaction with an older snapshot marked the new version as verified,
so that the old value stayed. Bind now closes the unnamed portal before that analysis, which used to compute all of its remaining rows.

That left two cases, whose tests f2498dd1 deleted: a change after the transaction's snapshot, and an unapplied one before a change of the time
zone. The guess that they need a digest in each request was wrong. PostgreSQL locks the tables at a transaction's first Bind, so one check in each
transaction suffices. That Bind now always analyzes the statement, and in a started transaction also digests its tables in the newest catalog.
It skips the latter on a replica that is known to lag or has no quorum, where it would wait.

**Not chosen.** A read index in the background: it cannot tell whether a change preceded the last execution or followed it.

**Cost.** A prepared statement with a literal that depends on the time zone or the clock takes one more round trip in each transaction, and a
read index if that has started. A forwarded batch ends before that Bind. Other statements are unaffected. Not measured.

**Test.** `PreparedLiteralLagTest`, whose five tests of time literals fail without the fix. On three nodes, none of 80 trials kept the old value.
`changeAfterTheSnapshotCountsAtTheNextExecution` and `unappliedChangeCountsBeforeTheTimeZoneChanges` show the two later cases.
