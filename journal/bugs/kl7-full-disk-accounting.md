# The log could take the space that a full disk needed to recover

Status: fixed

**Found by** an independent tester (a model), as lead KL7; X9 is the same mistake in the documents.

**Symptom.** Each restart left a 16 MiB segment that retention did not count. Followers reported ready 8 s after their disks had filled. By the code, the log could take all of
the 64 MiB that an operator freed, and its minimum of 512 MiB could exceed the disk.

**Cause.** Retention counted only events, its minimum ignored the disk, and a full disk showed only through a failed write.

**Fix.** The unused end of a segment counts toward the log's size. The minimum yields to half of the free space. The allocator leaves 32 MiB for the flush that lets the log
be trimmed, and deletes surplus segments while space is short. `/health` answers 503 below 16 MiB.

**Cost.** The log stops 32 MiB earlier. A flush of large memtables can still need more than 64 MiB; the node then waits again and says so.

**Test.** `LocalReplicaTest.countsTheSegmentOfEachRestartTowardTheRetention` and `LogLimitTest.minimumRetentionYieldsToTheDisk`.
