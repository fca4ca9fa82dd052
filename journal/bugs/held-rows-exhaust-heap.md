# Concurrent queries that each held a wide row exhausted the heap

Status: fixed

**Found by** an independent tester (a model), with `held_rows_exhaust_heap.py`.

**Symptom.** 300 sessions that read only the key of rows of 5 MB ended a node with OutOfMemoryError.

**Cause.** A scan keeps the whole encoded row in its frame, and only decoded or returned values were reserved. The
helper threads of a parallel query reserved no values at all.

**Fix.** The row store reports each row of 256 KiB or more to its reader, and the statement reserves twice its size.
`TableReader` adds up the widest row of each scan, since a statement can have hundreds. Helper threads reserve on behalf
of their statement. The first attempt counted in `TableScan`, and the test showed that it missed `PointLookup`.

The first version that landed refused a lone `CREATE INDEX` on rows of 30 MB, because each of its threads reserved a row.
A statement now starts only as many threads as fit in half of the budget. The sum of the scans also restarts with each
execution and each pass of DDL over a table.

**Cost.** Readers of wide rows can get 53200 where they used to pass by chance. The time was not measured.

**Test.** `MemoryPressureTest.wideRowIsReservedThoughItsWideColumnIsNotRead` and `rowsOfAllScansAreReservedTogether`.
