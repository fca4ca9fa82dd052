# A repeated restore with one cluster ID reused transaction IDs

Status: fixed

**Found by** an independent tester (a model), by reading.

**Symptom.** The second cluster issued the IDs of the discarded one, so a query of an old ID gave the outcome of another transaction.

**Cause.** The first term derived from the cluster ID alone; see [the earlier fix](repeated-restore-splices-archive.md).

**Fix.** Each restored node starts up to 16,383 terms later, at random, and the election continues after the highest. The rows and the log position stay the same on every node.

**Cost.** Two such clusters still share a term by chance, about once in several thousand restores, so the manual still asks for a new ID. Each restore uses more of the 8 million terms.

**Test.** `DataFormatIT.repeatedRestoreWithOneClusterIdStartsInOtherTerms`.
