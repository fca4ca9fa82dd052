# One SIGKILL of the coordinator lost acknowledged rows of a table without a key

Status: fixed

**Found by** an independent tester (a model), with `kill_loses_acknowledged_row.py`.

**Symptom.** Rows that clients on followers had inserted in a block without BEGIN were overwritten by the next INSERT.

**Cause.** That of [replay-reuses-undurable-row-id](replay-reuses-undurable-row-id.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `UndurableSequenceValueTest.rowsOfATableWithoutAKeySurviveACrashAndTheNextInsert`.
