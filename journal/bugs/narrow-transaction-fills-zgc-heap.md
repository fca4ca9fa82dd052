# Under ZGC, the largest transaction of narrow rows can get 53200

Status: fixed

**Found by** the developers (models), in measuring [the restored limit](transaction-limit-below-documented.md).

**Symptom.** At `--memory 6g` and load averages of 46 to 112, an `INSERT` of 5.4 million narrow rows got 53200 in three of eight runs: one of six
before [the change for KE9](ke9-heavy-load-causes-election.md), and both after it. No run had an allocation stall or an election.

**Cause.** Without compressed references, the rows take about 70% of the heap. Logging them takes it to 90% for longer than the heap
monitor allows, while a major cycle takes 8 to 34 s.

**Fix.** A transaction [spills](../spilled-transactions.md) at an eighth of the heap, long before that. The estimate is unchanged: a row takes about 350 bytes, and 407 once its transaction scans, where the limit allows 322:
88 for its version, 64 for its lock, 76 for the lock table and 75 for its bytes and their copies. A laxer monitor would risk the stalls of KE9, and one that
waited for a major cycle would hold every long statement for that time. Neither was tried.

**Cost.** None.

**Test.** `SpillTest.commitsMoreThanItsMemoryLimit`. `TransactionHeapIT` measures the size of a row, and is expected to fail: the estimate still decides what the budget counts, and the limit at cluster version 3.
On a node of `6g`: `INSERT INTO t SELECT g, g FROM generate_series(1, 5400000) g`.
