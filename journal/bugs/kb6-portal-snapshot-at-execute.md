# A portal took its snapshot at its first Execute

Status: open

**Found by** an independent tester (a model): KB6.

**Symptom.** A query that was bound before a write or another session's commit returned the later rows. One that was bound before
a savepoint and started after it got 55000 after ROLLBACK TO.

**Cause.** A transaction keeps one snapshot position and runs one statement at a time, so Bind did nothing.

**Fix.** `BoundQueries` starts a query at Bind unless its Execute follows at once; its rows are then buffered as a cursor's are,
and an error of its first chunk's rows waits for Execute. The analysis says whether the query or its views call a function with
side effects. Such a query, or one that locks rows, still starts at Execute, since starting it would cause effects that the client
may never ask for. That part is open: it needs several suspended statements in one transaction, each with its own snapshot and
view of the transaction's writes. For the same reason a cursor can still report the error of a row that was not fetched.

**Cost.** A query that is bound and never executed now runs. Bind followed by Execute is unchanged; not measured.

**Test.** `BoundPortalTest`; `lockingQueryMissesLaterWrites` is expected to fail.
