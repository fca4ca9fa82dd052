# A trim overtook a cut that waited for a stalled log

Status: fixed

**Found by** the replication simulator, in seed 8702474.

**Symptom.** The simulated log was appended to out of order. By the code, a real node would have halted with "outside the log" if the cut was in an earlier segment, and recovered at its restart.

**Cause.** A deposed coordinator queued the cut of its divergent tail on a stalled disk, and then installed a snapshot. Trims bypass the writer's queue, so that they can free a full disk, and one removed the position of the cut.

**Fix.** The log is not trimmed past a cut until a later sync has completed.

**Cost.** None.

**Test.** `LogLimitTest.trimDoesNotOvertakeACutThatWaitsForTheDisk`.
