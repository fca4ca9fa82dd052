# A statement that met the end of a 2 s stall deposed the coordinator at once

Status: fixed

**Found by** a developer (a model), in 14 consecutive rounds of `scripts/fault-test --faults STALL_COORDINATOR_DISK`.

**Symptom.** 13 rounds had an election. In seven the log said that statements had been blocked for 1,641 to 1,965 ms, where the limit is 1.5 s.

**Cause.** Once any statement waited for the applier, the watchdog counted the whole age of the stall as that statement's wait.

**Fix.** It counts from the start of the wait. A statement is still blocked for at most 1.5 s, and a stall still gets at most 2.2 s.

**Cost.** None.

**Test.** `BlockedSessionsTest.waitForTheApplierAtTheEndOfAShortStallCausesNoElection`.
