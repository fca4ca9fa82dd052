# A whole-table write through a view or in a routine never committed beside inserts

Status: fixed

**Found by** an independent tester (a model), with `view_write_never_excludes_writers.py`.

**Symptom.** An autocommit statement got 40001 after 20 attempts.

**Cause.** The later attempts locked the relations that the client's statement named: the view, or for a routine none.

**Fix.** The plan lists the tables that it changes, and nested statements lock theirs too.

**Cost.** The table's other writers wait for that attempt.

**Test.** `WholeTableWriteTest.indirectWriteSucceedsBesideSteadyInserts`.
