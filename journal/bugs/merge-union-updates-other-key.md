# A MERGE applied a source row to the target of another

Status: fixed

**Found by** an independent tester (a model), with `merge_union_updates_other_key.py`. It was a regression from bec6d025, and was never released.

**Symptom.** After a lock wait, in which a row's key went from 1 to 3, a `MERGE` from a union of constants wrote the values for key 1 to that row.

**Cause.** The fix for [unions of constants](union-of-constants-keeps-its-row.md) copied what PostgreSQL does on a table without an index. Its result depends on its plan: with an index, it does not match again.

**Fix.** That part was undone. The target is rechecked against the source row that it was joined with.

**Cost.** None.

**Test.** `KnownDifferencesTest.mergeActsOnlyWithASourceRowThatMatches`. It replaces the cases of that commit that expected the mixed rows.
