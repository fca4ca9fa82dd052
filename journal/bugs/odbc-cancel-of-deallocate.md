# After a cancel, every prepared statement of psqlODBC got 42P05

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** With a cancel about every 10 ms, 2,987 of 3,000 inserts in one run got 42P05.

**Cause.** The driver frees a statement with `SAVEPOINT; DEALLOCATE; RELEASE`, ignores its error, and names the next statement by the same address.
A cancel that arrived while SAVEPOINT waited for the coordinator failed the DEALLOCATE.

**Fix.** A cancel does not fail DEALLOCATE, which never waits. The same run then had no 42P05.

**Cost.** None.

**Test.** `DriverQueryFailureTest.cancelDoesNotFailDeallocate`.
