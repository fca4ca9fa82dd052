# The warm-up failed on a host that was short of CPU

Status: fixed

**Found by** a model, in a node's log.

**Symptom.** A starting node logged "the warm-up failed", with the message of a 53000. No client was affected.

**Cause.** The scratch sessions pass through a `TransactionPacer`, which refuses those that wait on a starved loop.
`ScratchSession` took every error but 40001 for a defect.

**Fix.** A transaction that gets 53000 counts as not committed, and its session continues.

**Cost.** None.

**Test.** `WriteWarmUpTest.continuesAfterItsStarvedLoopRefusesTransactions`.
