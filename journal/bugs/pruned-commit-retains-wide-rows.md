# An UPDATE of the documented size got 53200 after a large commit of wide rows

Status: open

**Found by** an independent tester (a model): `documented_update_size_refused.py`.

**Symptom.** At `2g`, an `UPDATE` of 185 MB in rows of 100 KB got 53200 on an idle cluster.

**Cause.** The last commit stays reachable after its pruning, and released its changes only if it had over 32,768. Heap histograms
showed 370 MB of one such commit on an idle coordinator.

**Fix.** A commit of over 16 MiB releases them too. One of at most 64 changes still does not: readers index that list by cached
positions, so emptying it needs a change to the read path.

**Cost.** None measured.

**Test.** `PrunedCommitTest`; `fewVeryWideRowsAreReleased` is expected to fail.
