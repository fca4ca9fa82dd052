# An open transaction behind a damaged event blocked every rebuild

Status: fixed

**Found by** an independent tester (a model), in the code. The simulator reproduced it.

**Symptom.** The coordinator found an applied event damaged. No snapshot could then be installed until a transaction from before that event ended.

**Cause.** A snapshot needs the log from the oldest open transaction's first write, and the coordinator had abandoned it.

**Fix.** While it sends a snapshot, the coordinator rolls such transactions back, as it does at the log's limit.

**Failed attempts.** None.

**Cost.** They get 53100 with the message of that limit; the node's log names the damage. A bulk load is not rolled back, and still blocks the rebuild until it ends.

**Test.** `LaggardTest.transactionBehindADamagedEventIsAbortedIfItBlocksASnapshot`.
