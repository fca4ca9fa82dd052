# A prepared statement's time literal keeps its value just after an acknowledged migration

Status: open

**Found by** a developer (a model), who looked for the cause of [the enum literal's bug](prepared-enum-literal-misses-acknowledged-ddl.md)
elsewhere.

**Symptom.** A session on a follower prepares a statement with `'2026-06-01'::timestamptz` and changes its time zone. Another
session alters the statement's table. An `EXECUTE` right after that acknowledgment still has the value from `PREPARE`: in 20 of 20
trials on three nodes, and in none after a delay of 0.3 s. PostgreSQL reads the literal again at once.

**Cause.** `StatementDispatcher.getCurrent` reads the client's text again only when the node's applied schema version has changed,
and that lags acknowledged commits. The [earlier fix](kb12-prepared-literals.md) is thus incomplete; before it the value never changed.

**Fix.** None was attempted. An analysis at every Bind would add a quorum round trip to each execution, and still race with a later
change. An exact fix sends the digest of the tables with the request, which changes the peer protocol.

**Cost.** None.

**Test.** `PreparedLiteralLagTest.timeLiteralIsReadAgainAfterItsTableChanged`, expected to fail.
