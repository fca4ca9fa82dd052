# A pause of G1 can cause an election in the resource mix

Status: open

**Found by** the developers (models), with `scripts/resource-test`: three elections in [six runs](ke13-resource-mix-latency.md).

**Symptom.** The coordinator paused for longer than the election timeout, and open transactions got 40001. Each node had one collector thread.

**Cause.** Twice, an array of tens of megabytes found no contiguous regions in a heap that was 80 and 88% full, much of it garbage. The full
collections took 487 and 714 ms, of nearly all CPU time. Once, beside `LOCKS`, a mixed collection took 575 ms, about 200 of them waiting for a core.

**Fix.** None. A statement that waits for the collector was made to start a concurrent cycle, since only allocation starts one otherwise. In
120 s of the command below, that gave four full collections against three without, at 65 to 85% of the heap, so it was reverted. Free space
does not prevent fragmentation; wide values would have to be held in pieces.
Two more settings gave no gain in one run each: marking from 25% of the heap with `G1HeapWastePercent=1` had three full collections, a heap of fixed size two, and the default three.

**Cost.** None.

**Test.** None fails every time. This shows full collections, of under 200 ms: `scripts/resource-test --nodes 1 --skip-ledger --seconds 120
--concurrency 2 --loads WIDE_ROWS,PARSED_VALUES,LARGE_PARAMETERS --java-options '-XX:ActiveProcessorCount=1 -Xlog:gc'`.
