# `LOCK` of a view got 42809

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** PostgreSQL locks the view and, recursively, its tables and views.

**Cause.** `Maintenance.lockTables` resolved only tables.

**Fix.** It follows a view's references with the privileges of the view's owner. `ALTER`, `DROP` and `CREATE OR REPLACE` lock a
view, so they wait for such a lock.

**Cost.** None.

**Test.** `DdlLockTest.lockOfAViewCoversItsTablesAndViews`, and `ScriptTest` with `lock-view-privileges.sql`.
