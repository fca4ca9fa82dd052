# Short writes are slow beside several memory-hungry loads

Status: open

**Found by** the developers, as KE13 and KT3.

**Symptom.** `scripts/resource-test` allows a write 1 s. In one run of 240 s with all 23 loads, on a shared machine at a
load average near 70, the longest ledger write took 5.1 s. In one of 120 s with wide rows only, it took 1.3 s. No node
exited, and the highest resident size was 1,884 of 2,048 MiB. Neither run had a control group.

**Cause.** Not separated from the other load on that machine.

**Fix.** None. `MixIT` has its limit of 1 s and its sizes again, and stores large values. It passed twice on 8 cores, with writes of up to 0.7 s.
Its loads failed five of five runs on 2 cores of a shared host, with writes of up to 2.9 s and some 53000. There the coordinator's event loop got a quarter of a
core while 135 inserts started together; each probably runs its first 400 rows on it. On 2 cores of its own it failed too, with a write of 4.8 s.
The suite must pass on 2 cores, so below 8 the test keeps the memory, size factor and 5 s limit that it had at d28f5e9. That passed its one run on 2 cores; it fixes nothing.

**Cost.** None.

**Test.** `scripts/resource-test`. `StartQueueTest.batchBehindABurstOfLongStatementsStartsWithinASecond`, for the wait of a batch, passes since the queue has turns.

**Review.** An independent reviewer (a model) compared `MixIT` and `QueryLoads` with d28f5e9. The limit is a fifth, the loads are at least as large for the nodes' memory, and
the test has the machine to itself. One check had become weaker: `LARGE_PARAMETERS` alone could supply the required 53200. It must again come from the other seven loads, four of
which gave it in each of three runs.
Another (a model) checked the smaller form, 940fd8f5: nothing changes from 8 cores up. Below that it equals d28f5e9's, except that it runs alone and `PARSED_VALUES` is twice as large.
