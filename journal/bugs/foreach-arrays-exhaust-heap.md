# Recursion inside FOREACH exhausted the heap

Status: fixed

**Found by** an independent tester (a model), with `foreach_arrays_exhaust_heap.py`.

**Symptom.** Forty sessions that recursed 900 deep inside `FOREACH ... IN ARRAY ARRAY(SELECT ...)` ended the node. So did such an array as a left operand.

**Cause.** The array was in no variable, and was no result of a function.

**Fix.** `RoutineMemory` links the array or row of a loop while its body runs. `PendingOperands` links the operands of a function or a comparison
while a later one is computed, whatever produced them.

**Other options.** Counting each container where it is produced was rejected without measurement: `document -> key` would count a shared subtree at each level.

**Cost.** A few type checks for each binary operator, and a small object for each iteration of a loop over an array or a query; not measured.

**Test.** The cases of `MemoryGrowthTest.ofRecursion`.
