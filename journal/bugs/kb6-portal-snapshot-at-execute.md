# A portal took its snapshot at its first Execute

Status: fixed

**Found by** an independent tester (a model): KB6.

**Symptom.** A query that was bound before a write or another session's commit returned the later rows. One that was bound before
a savepoint and started after it got 55000 after ROLLBACK TO.

**Cause.** A transaction keeps one snapshot position and runs one statement at a time, so Bind did nothing.

**Earlier fix.** `BoundQueries` starts a query at Bind unless its Execute follows at once; its rows are then buffered as a cursor's are,
and an error of its first chunk's rows waits for Execute. The analysis says whether the query or its views call a function with
side effects. Such a query, or one that locks rows, starts at Execute, since starting it earlier would cause effects that the client
may never ask for. Its Bind fixes the snapshot of a serializable transaction. Before the transaction's next write, `PendingPortals` gives
it a savepoint, and it then treats the later writes as its own: it misses them, and skips their rows if it locks, as PostgreSQL does.
The savepoint travels as an answered step and a marker among the volatile values, so it needs no request, can be replayed, and is
ignored by earlier releases. Starting a locking query before that write was rejected: it would return rows that PostgreSQL skips.

At READ COMMITTED, Bind takes a snapshot on the coordinator too. If the Execute is the transaction's next request, another marker makes it
keep that snapshot, as a statement does that has waited for a lock. It does not after a schema change, or once later versions are
pruned, since it might then need a rerun after it has sent rows. Of 108 comparisons with PostgreSQL 15, 46 differed before and 16 after,
none of them new: those have DDL, or wait for a row beyond the row limit.

Two parts are open. At READ COMMITTED such a query sees the commits between its Bind and its Execute if the transaction runs another
statement meanwhile, because it has one snapshot, which only moves forward. So it does in a READ ONLY transaction, and after a failover. After DDL, COPY or DO of its own transaction it sees that transaction's writes, because the new schema may name an index or
a storage that the old rows lack. A cursor can also still report the error of a row that was not fetched.

**Cost.** A query that is bound and never executed now runs. While a portal waits for its first Execute, pipelines are not forwarded
in batches, and one with side effects moves its transaction to the coordinator. At READ COMMITTED, its Bind takes a round trip. Bind followed by Execute is unchanged; not measured.
A locking query that is only bound at READ COMMITTED now makes `quorate switchover` wait for its transaction, and give up with 55000
if that stays open. At aae98b64 it did not, though a plain or serializable one did. This is kept, since a switchover would lose its snapshot.

**Fix.** From cluster version 4 on, the query is [suspended in a frame of its own](../statement-frames.md). That closes the cases left open above.

**Test.** `BoundPortalTest`.
