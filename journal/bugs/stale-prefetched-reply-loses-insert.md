# An INSERT was acknowledged with the leftover reply of a failed pipeline

Status: fixed

**Found by** an independent tester (a model), with `stale_prefetched_reply_loses_insert.py`. KL3 is the same bug with
the other errors of `RowSpool`.

**Symptom.** After 53000 in a pipeline with a row limit, ROLLBACK got XX000, a later INSERT was acknowledged without
running, and the locks stayed.

**Cause.** Prefetching assumes that nothing fails on the session's node, but rows beyond a row limit go through
`RowSpool`, which can. `RemoteBackend` gave a prefetched reply to any Execute.

**Fix.** Nothing is prefetched behind a statement that has a row limit and returns rows. Three checks end the session if
the assumption breaks in another way: `Session.recover` closes it at any failure while requests have run ahead,
`RemoteBackend` compares each request with the announced one, and `LocalBackend` refuses to begin a transaction inside
another. Discarding the leftover replies was rejected, since their statements would have run although the client was
told that they were skipped.

**Cost.** Pipelined queries with a row limit take a round trip each on a follower. JDBC batches of writes are
unaffected. Not measured.

**Test.** `PrefetchedReplyTest`, which uses 58030 from the spool. The check in `Session.recover` has no known trigger,
and no test.
