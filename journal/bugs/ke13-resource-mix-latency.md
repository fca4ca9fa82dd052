# Short writes are slow beside several memory-hungry loads

Status: open

**Found by** the developers, as KE13 and KT3.

**Symptom.** `scripts/resource-test` allows a write 1 s. In one run of 240 s with all 23 loads, on a shared machine at a
load average near 70, the longest ledger write took 5.1 s. In one of 120 s with wide rows only, it took 1.3 s. No node
exited, and the highest resident size was 1,884 of 2,048 MiB. Neither run had a control group.

**Cause.** Not separated from the other load on that machine.

**Fix.** None. `MixIT` keeps its limit of 5 s, since 1 s would not pass reliably.

**Cost.** None.

**Test.** `scripts/resource-test`. No test fails every time, so none is marked as expected to fail.
