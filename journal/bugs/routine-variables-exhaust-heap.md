# Recursive calls exhausted the heap

Status: fixed

**Found by** an independent tester (a model), with `routine_variables_exhaust_heap.py`.

**Symptom.** Forty sessions that recursed 900 deep with an argument of 120 KB ended the coordinator with `OutOfMemoryError`.

**Cause.** A statement reserved four times its largest value, and nothing under 128 KiB. The values of all active calls are live at once.

**Fix.** `RoutineMemory` links the arguments and variables of a thread's active calls. At a call or an assignment, `StatementMemory.reserveLiveValues`
measures them and reserves twice the sum. Live values grow by at most what the thread allocates, so the next measurement is due only when it has
allocated the measured size again. A shared value counts once. A call counts at least its largest function result, because the left operand of
`a || f(n - 1)` is in no variable.

**Other options.** Rejected without measurement: an exact size at each assignment makes passing an array linear in its length, and the sampled estimate
takes a median, which missed one wide field among four narrow ones. That estimate now sums the fields of a record.

**Cost.** Two reads of the thread's allocation counter for each PL/pgSQL call, and one for an assignment other than an integer or boolean; not measured. A pending operand that was read from a table counts only as a scanned row.

**Test.** `MemoryGrowthTest`, which leaves 8 MiB of the budget and nearly all of the heap free, so `HeapMonitor` cannot be what refuses.
