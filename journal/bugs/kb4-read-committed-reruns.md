# READ COMMITTED reran a statement where PostgreSQL rechecks one row

Status: fixed

**Found by** an independent reviewer (a model), as KB4.

**Symptom**: After a lock wait, a statement took a new snapshot, and so wrote or returned other rows, if the locked row
had a new primary key, or had changed in a column of `IN`, `EXISTS`, a volatile condition, an outer join, a subquery's
expression or a join with another locked table.

**Cause**: `LockRows.Recheck` could only test a row's own conditions, and a version recorded that a row had moved, but
not where.

**Fix**: A move records its new key, and `ReadCommittedTransaction.lockRow` follows the chain of moves in the order of
the writes, so swapped keys stay apart. `FullRecheck` repeats one row's conditions, projections and null extensions as a
list of expressions, after the locks of all tables, so it needs no second instance of a subplan. 360 pairs of a change
and a statement were compared with PostgreSQL. One differed: PostgreSQL [does not test `NOT EXISTS`
again](not-exists-rechecked-after-lock-wait.md). A statement whose history was pruned still reruns if a row may have moved,
since the chain is then gone. One case of `ReadCommittedTest` had the rerun's result, which is not PostgreSQL's, and was
corrected.

**Cost**: Two more lookups in the row table for each row that a READ COMMITTED statement locks; not measured.

**Test**: `FullRecheckTest`, and `DifferentialIT.readCommittedSchedulesOfJoinsMatchPostgres`.
