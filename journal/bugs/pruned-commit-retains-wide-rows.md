# An UPDATE of the documented size got 53200 after a large commit of wide rows

Status: fixed

**Found by** an independent tester (a model): `documented_update_size_refused.py`.

**Symptom.** At `2g`, an `UPDATE` of 185 MB in rows of 100 KB got 53200 on an idle cluster.

**Cause.** The last commit stays reachable after its pruning, and released its changes only if it had over 32,768. Heap histograms
showed 370 MB of one such commit on an idle coordinator.

**Fix.** A commit of over 16 MiB releases them too, however few they are. Readers index a list of at most 64 changes by cached
positions, so `Commit.collectVersions` skips an empty list. Its callers already check afterwards that the commit was not pruned.

**Cost.** None measured.

**Test.** `PrunedCommitTest`.
