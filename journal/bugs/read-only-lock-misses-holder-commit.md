# A READ ONLY transaction missed the commit of its lock's previous holder

Status: fixed

**Found by** an independent tester (a model), with `read_only_lock_misses_holder_commit.py`.

**Symptom.** At READ COMMITTED, a READ ONLY transaction took an advisory lock after a query. Its next read lacked the commit of the
previous holder, and a later one had it, so rows changed under the lock.

**Cause.** A regression of [the companion transaction](kl19-read-only-locks.md). A commit releases its locks when it is logged, but the
reads ran on a replica, which has it only once it is durable.

**Fix.** The reply that grants an advisory lock [waits until every commit so far is durable](read-after-lock-wait-misses-commit.md). Forwarding the later
queries instead would have left `DO`, `COPY` and catalog lookups on the replica.

**Cost.** The grant waits for up to one log sync. Not measured. A coordinator of an earlier release does not wait.

**Test.** `ReadOnlyLockTest.readCommittedReaderSeesTheCommitOfThePreviousHolder`.
