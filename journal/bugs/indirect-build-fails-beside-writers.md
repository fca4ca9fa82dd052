# A build in a routine, with a volatile function or of a published table never committed beside writers

Status: fixed

**Found by** an independent tester (a model), with `refresh_in_routine_conflicts_with_writers.py`, `volatile_function_fails_refresh.py` and `published_table_copy_fails_beside_writers.py`.

**Symptom.** An autocommit statement got 40001 after 20 attempts.

**Cause.** These builds did not waive their reads, and no attempt locked their sources.

**Fix.** Every build now follows [one rule](../builds-beside-writers.md), and its later attempts lock its sources. The earlier tests expected a serializable block to commit after a change of the source. That is [the cycle](refresh-is-not-serializable.md) of `QueryLoadOrderTest` without its reader, which a commit cannot detect. They now expect the commit at READ COMMITTED, and 40001 at SERIALIZABLE.

**Cost.** The writers wait for at most 2.5 s. A routine that holds those locks for longer runs again without them.

**Test.** `BusySourceTest`, `WholeTableWriteTest.indirectWriteSucceedsBesideSteadyInserts`.
