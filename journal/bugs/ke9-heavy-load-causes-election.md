# A load that fills the heap can cause a false election

Status: open

**Found by** the developers (models): KE9.

**Symptom.** Loading 110 million shipments at `--memory 16g` stalled the protocol thread for 593 ms, once.

**Cause.** The heap [filled during a ZGC cycle](../large-data.md).

**Fix.** Long statements have since [waited for the collector](../overload-pacing.md), but the load was not repeated, so nothing
shows that this suffices.

**Cost.** None.

**Test.** The load in that journal entry. No test is marked as expected to fail: it needs 50 GB of rows on each node, and the
stall was seen once.
