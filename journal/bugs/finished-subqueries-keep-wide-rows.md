# A query with many subqueries over wide rows was refused on an idle node

Status: fixed

**Found by** the developers (models), as a regression from [the reservation of scanned rows](held-rows-exhaust-heap.md).

**Symptom.** At `--memory 2g`, a sum of 12 scalar subqueries, each over one row of 30 MiB, got 53200. d28f5e9 answered.

**Cause.** The frame kept the last row of each subquery until the statement ended, so all were reserved together.

**Fix.** A subquery that has read a wide row clears its slots when it finishes, and its scans stop counting. It keeps both if its result
is wide, or if a cache depends on a wide value, since nothing else reserves those. Clearing a scan's slots when its own cursor closes was
rejected: the operators above it can still read them.

**Cost.** One thread-local read for each evaluation of a subquery, which was not measured. The tables of a join still count together.

**Test.** `MemoryPressureTest.rowsOfFinishedSubqueriesAreNotReservedTogether` and `wideValuesThatSubqueriesCacheAreReservedTogether`.
`rowsOfAllScansAreReservedTogether` now uses a join instead of subqueries.
