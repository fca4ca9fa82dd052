# Where a majority was slow, one takeover after another timed out

Status: fixed

**Found by** a developer (a model), in a search for the cause of a 12 s election that was seen once on a loaded host. Whether this was its cause is unknown.

**Symptom.** With two nodes down and syncs of 700 ms on a third, real processes reached term 16 in 30 s and committed no write.

**Cause.** A successor resigns if no majority syncs its opening event within 500 ms, since the voters that it does not hear may be healthy. It does not know of
connections that closed before its term, and the [allowance for slow disks](ke8-successor-resigns-on-slow-disks.md) needs earlier slow commits. No timeout grew after a failed term.

**Fix.** A coordinator backs off if its term is at least the third without a commit, and the first began over 3 s ago. It has the timeouts of an established one,
and takes a voter that it has never heard for down. An outage within the three seconds is unaffected.

The simulator's times from the kill to the first write, as the median and maximum of 100 seeds:

| Every node | Nodes down | Before, s | After, s |
|---|---|---|---|
| Syncs in 0 to 1 s | 1 | 8.4, 23.6 | 6.6, 16.4 |
| Syncs in 0 to 1 s | 2 | 23.0, over 60 | 5.7, 19.6 |
| Pauses for up to 300 ms, runs for up to 10 | 2 | 10.8, 37.7 | 7.3, 23.3 |
| Pauses for up to 600 ms, runs for up to 100 | 2 | 16.7, over 60 | 15.9, over 60 |

So a host that starves every node still needs a higher `--election-timeout`. Lengthening a candidate's deadline too made such elections slower, since a node's own
pause does not count toward it, and was dropped. Pre-votes, witness requests and reconnections repeat at fixed intervals of at most 100 ms.

**Cost.** A faulty coordinator of such a term is replaced after up to 2.2 s.

**Test.** `StalledSuccessorTest.bareMajorityWithOneSlowDiskResumesWrites`.
