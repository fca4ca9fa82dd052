# After ADD COLUMN, postgres.js got 0A000 from every run of a prepared query

Status: fixed

**Found by** an independent tester (a model): `postgres_js_fails_after_add_column.py`.

**Symptom.** A prepared `SELECT *` failed until its connection was closed.

**Cause.** The result columns are checked at Execute, so the error followed BindComplete. PostgreSQL fails the Bind, and only then does that
driver prepare the statement again.

**Fix.** That error replaces its portal's BindComplete, if that is still the last unsent message. A client that flushes between Bind and
Execute gets it at Execute, as before. A check at Bind would cost each execution a quorum round.

**Cost.** None.

**Test.** `PreparedStatementChangeTest.reorderedColumnsAreRefused`. It and two other tests had expected the BindComplete.
