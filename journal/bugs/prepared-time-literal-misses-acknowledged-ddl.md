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

Two differences remain, and docs/compatibility.md lists them. A change that commits after the Bind or the transaction's snapshot counts
from a later execution. So does an unapplied one while the values would be equal, which shows only if the time zone changes before that later
execution. Removing them needs the tables' digest in each request, which changes the peer protocol.

**Cost.** A prepared statement with a literal such as `'now'`, or with a time literal from another time zone, takes one more round trip for each
execution, and outside a transaction waits for its node to catch up. Other statements are unaffected. Not measured.

**Test.** `PreparedLiteralLagTest`, whose five tests of time literals fail without the fix. On three nodes, none of 80 trials kept the old value.
The two differences have no test, since [PostgreSQL has no single result](../../docs/compatibility.md#where-postgresql-has-no-single-result) either.
