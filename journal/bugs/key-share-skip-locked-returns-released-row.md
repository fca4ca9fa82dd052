# `FOR KEY SHARE SKIP LOCKED` returns a row that was released while it waited

Status: refuted

**Found by** `DifferentialIT.readCommittedSchedulesMatchPostgres`, with `-Ddifferential.firstSeed=940000 -Ddifferential.seedCount=30`.

**Symptom.** A transaction locks row 1 `FOR UPDATE`, updates row 2, and then locks that too. In both databases,
`ORDER BY id LIMIT 2 FOR KEY SHARE SKIP LOCKED` waits for row 2 ([why](../read-committed.md)). After the commit, PostgreSQL
returns rows 2 and 3, and Quorate rows 1 and 2.

**Cause.** The attempt that meets the wait is run again, by which time row 1 is free. PostgreSQL continues its scan.

**Decision.** The result is right: both rows are free when they are locked, and PostgreSQL gives it if the commit comes just before
the scan. Which rows `SKIP LOCKED` omits always depends on timing. The compatibility page lists it. The comparison was not
loosened, so other seeds can report it too.

**Cost.** None.

**Test.** None.
