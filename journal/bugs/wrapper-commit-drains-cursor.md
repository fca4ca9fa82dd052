# The wrapper's commit computed every unread row

Status: fixed

**Found by** an independent tester (a model): `wrapper_commit_drains_cursor.py`.

**Symptom.** `commit()` failed with the error of a row that nobody had fetched.

**Cause.** The query of the transaction's ID is another statement, before which a node finishes the running portal.

**Fix.** If a statement had a fetch size, `CLOSE ALL` precedes that query in the same round trip. It is omitted on a connection
that has declared a `WITH HOLD` cursor, which must survive.

**Cost.** None measured.

**Test.** `JdbcWrapperIT.commitComputesNoUnreadRow`.
