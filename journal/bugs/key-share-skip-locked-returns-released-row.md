# `FOR KEY SHARE SKIP LOCKED` returns a row that was released while it waited

Status: fixed

**Found by** `DifferentialIT.readCommittedSchedulesMatchPostgres`, with `-Ddifferential.firstSeed=940000 -Ddifferential.seedCount=30`.

**Symptom.** A transaction locks row 1 `FOR UPDATE`, updates row 2, and then locks that too. In both databases,
`ORDER BY id LIMIT 2 FOR KEY SHARE SKIP LOCKED` waits for row 2 ([why](../read-committed.md)). After the commit, PostgreSQL
returns rows 2 and 3, and Quorate returned rows 1 and 2.

**Cause.** The attempt that met the wait was run again, by which time row 1 was free. PostgreSQL continues its scan.

**Fix.** It was first called right, since both rows are free when they are locked. The statement now [continues on a worker](lock-wait-undoes-statement.md).

**Cost.** See that entry.

**Test.** `LockWaitVariantsTest` and `LockWaitRoutesTest`.
