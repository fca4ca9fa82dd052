# `FaultsIT` runs a smaller load on few cores

Status: open

**Found by** an independent reviewer (a model), as KT2.

**Symptom.** On two cores, delays are seven times as long, and 7 of the 15 contended writers run. Before a fault, only one node's batch and DDL probes
are woken.

**Cause.** The full load saturates a small machine, and [writers then wait over 3 s](ke5-contended-writers-on-busy-host.md).

**Fix.** In part: the test runs alone, and its load depends only on the core count. The scaling remains. Waking all probes together was not tried
again, since it was among the causes of the failures on two cores.

**Cost.** None.

**Test.** None, since this is a gap in a test.

**Review.** An independent reviewer (a model) compared `FaultsIT` with d28f5e9. No limit or fault duration changed. Half of all cores is never less load than half of the
idle ones, but other tests no longer compete with it. The clients start once all nodes have caught up, which the check of the first term needs. New faults and clients
come last, so each seed keeps its order of faults and its draws.
