# Locking through a view checked the caller's privilege on the table

Status: fixed

**Found by** an independent tester (a model): `view_lock_checks_base_table.py`.

**Symptom.** `FOR UPDATE` refused a role with `UPDATE` on the view, and admitted one that had it only on the table.

**Cause.** `LockingBinder` used the outer query's role for the tables, and ignored the views.

**Fix.** `Lockable` lists each table and view with the role that names it. `LOCK TABLE` of a view, which the tester also noted,
still gets 42809.

**Cost.** None.

**Test.** `ScriptTest` with `view-locks.sql`.
