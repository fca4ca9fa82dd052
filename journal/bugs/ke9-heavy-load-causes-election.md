# A load that filled the heap caused false elections

Status: fixed

**Found by** the developers (models): KE9.

**Symptom.** Loading 110 million shipments at `--memory 16g` stalled the protocol thread for 593 ms, once. It recurs on three nodes at `6g`
with `-XX:ConcGCThreads=1` and `quorate bench load --shipments 1500000 --jobs 24`: at a load average of 59, that gave 531 allocation stalls of up
to 3.8 s, ten elections and a failed load.

**Cause.** The heap [filled during a ZGC cycle](../large-data.md). The [wait for the collector](../overload-pacing.md) exempted a writer until it had
allocated a sixteenth of the heap, so parallel writers could fill it unpaced. The wait also began only at 70%, though ZGC needs free pages to relocate into.

**Fix.** Under ZGC, small long statements wait too, and the wait for a running cycle begins at 55%. The same load then had no stall and no election, at a load
average of 82, as did two of 500,000 shipments. It was not repeated at `16g`. The first attempt kept 70% and limited a small statement's wait to 10 s,
which left five elections.

**Cost.** Under ZGC, a batch can wait with its locks for a cycle while the heap is over 55% full. The largest narrow transaction
[got 53200 more often](narrow-transaction-fills-zgc-heap.md). Nodes under `6g` use G1, and are unchanged.

**Test.** `RunningStatementTest`. The threshold has only the load above.
