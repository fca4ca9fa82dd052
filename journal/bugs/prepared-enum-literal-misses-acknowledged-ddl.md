# A prepared statement kept an enum label after an acknowledged migration

Status: fixed

**Found by** an independent tester (a model): `prepared_enum_literal_misses_acknowledged_ddl.py`. A regression of fd1b3d24.

**Symptom.** Just after another session had renamed two labels and altered the table, a prepared statement matched its old label.
A moment later it matched the new one, as PostgreSQL does at once. It also kept the old label after `GRANT` or `ANALYZE`.

**Cause.** `StatementDispatcher.getCurrent` reads the client's text again only when the node's applied schema version has changed,
and that lags acknowledged commits. The text with the old label's OID then ran on the new catalog.

**Fix.** fd1b3d24 is reverted, so the name is resolved in the catalog that the statement runs on.

**Cost.** The literal [follows its name](prepared-enum-literal-follows-name.md) again, until a later fix.

**Test.** `PreparedLiteralLagTest.enumLiteralIsReadAgainAfterItsTableChanged`. The revert also removes the three tests that
fd1b3d24 added for its annotations.
