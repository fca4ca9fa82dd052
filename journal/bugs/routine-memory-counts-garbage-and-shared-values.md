# Routines were refused for garbage and shared values

Status: fixed

**Found by** an independent tester (a model), with `routine_memory_counts_garbage_and_shared_values.py`.

**Symptom.** A recursion with 2 MB of live data asked for 525 MiB, and five variables for parts of one `jsonb` document for 557 MiB. 8459effd ran both.

**Cause.** Each call counted the largest value that it had ever computed. Sharing was found only between whole values.

**Fix.** A call forgets its results at each statement, and a result that a function has consumed no longer counts. `SharedValueMeter` counts each
element, field or node of 256 bytes or more once.

**Other options.** At first every function consumed its arguments. That lost the text inside the array of `string_to_array`, so the argument of a function that
returns a container still counts.

**Cost.** Two reads of a thread-local variable for each PL/pgSQL statement; not measured. A large value that a comparison has consumed, or that was
read from a table, still counts until its statement ends.

**Test.** `MemoryGrowthTest.garbageAndSharedElementsOfActiveCallsAreNotSummed` and `sharedJsonbNodesAreNotSummed`.
