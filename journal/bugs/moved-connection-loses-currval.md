# A connection that moved to another node has no currval

Status: refuted

**Found by** an independent tester (a model), by reading.

**Symptom.** It was suspected that `currval` and `lastval` silently give another value after the wrapper has moved a connection.

**Cause.** The values stay in the lost session. The new one reports 55000 until it draws its own, so no answer is wrong.

**Fix.** None but the manual. No SQL restores them without changing the sequence, and 40001 would make a retry loop repeat the committed insert.

**Cost.** None.

**Test.** `JdbcWrapperIT.enumResultsOfAResolvedAutocommitWriteAreReadable` checks the 55000.
