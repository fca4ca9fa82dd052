# A table copy missed a commit that PostgreSQL had yet to finish

Status: fixed

**Found by** a developer (a model), after a table differed in 5 rows under `pgbench` on an overloaded host.

**Symptom.** The subscription never got an acknowledged transaction of the publisher, and reported no error.

**Cause.** A race in PostgreSQL, [reported on its mailing list](https://hackorum.dev/messages/by-id/85833.1768840165@localhost). A slot's snapshot is built from the WAL, which has a commit record before the commit log has the outcome. If the committing process stalls between the two, the copy takes the transaction for aborted, and the stream skips it, since it precedes the copy's position. The scan also stores that verdict in the publisher's hint bits, so the publisher loses the commit and differs from each earlier subscriber.

**Fix.** Before it reads any table or catalog, a copy polls the publisher's locks until no running transaction is visible in its snapshot. A standby and a Quorate cluster need no wait. The first suspects were the new history check and the failover, but the loss needs neither.

**Cost.** Two queries for each table. A copy also waits for a commit that waits for a synchronous standby, as the creation of its slot already did.

**Test.** `CopySnapshotIT.copyWaitsForACommitThatItsSnapshotIncludes` pauses a committing process in that interval.
