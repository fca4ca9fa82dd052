# `recover --new-cluster` could recommend the survivor with fewer commits

Status: fixed

**Found by** an independent tester (a model), in the code. It was reproduced on a constructed directory, not on real processes.

**Symptom.** A node whose rows reach LSN 4 and whose log ends at LSN 2 printed 2, the number by which the operator chooses the survivor.

**Cause.** The summary had only the log's end. Rows are ahead of it after a snapshot under a long transaction, or after damage has cut the log.

**Fix.** With `--new-cluster` the command prints the later of the two positions. `--trust-disk` still prints the log's, which is what an election compares.

**Failed attempts.** None.

**Cost.** None.

**Test.** `DisasterRecoveryTest.survivorRanksByRowsThatAreAheadOfItsLog`.
