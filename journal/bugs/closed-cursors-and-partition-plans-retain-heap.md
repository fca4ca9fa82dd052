# Closed cursors and the plans of partitions retained uncounted heap

Status: fixed

**Found by** an independent tester (a model), as two leads without a script.

**Symptom.** A loop of `OPEN` and `CLOSE` filled the heap and got 53200 after 54 s. Cached plans for 300 partitions took 500 MB where 64 MB are allowed.

**Cause.** Each cursor and each generated name left an undo action until the next transaction. `LeafPlans` compiled its parts after `StatementCache` had weighed the plan.

**Fix.** `CLOSE` cancels the cursor's undo action, so checkpoints now hold a position instead of a list size. A statement registers one action for its names.
An execution adds what its leaves allocated to the weight of its plan.

**Cost.** A rolled-back block no longer gives back the numbers of its unnamed cursors unless it had the statement's first. A plan for very many partitions can be evicted, and is then compiled again.

**Test.** `RoutineCursorMemoryTest` and `StatementCacheTest.partsForPartitionsAddToTheWeightOfAPlan`.
