# ALTER COLUMN TYPE kept a constraint's mode, and got 55006 needlessly

Status: fixed

**Found by** an independent tester (a model), as two leads without a script.

**Symptom.** After `SET CONSTRAINTS fk IMMEDIATE` and a change of the key's type, an insert got 23503 where PostgreSQL defers the check. A change of type
got 55006 after any insert under a deferred unique constraint. It also did after `SET CONSTRAINTS ... IMMEDIATE` had run a foreign key's checks.

**Cause.** PostgreSQL recreates the column's constraints, which lose the modes set by name; here they keep their OIDs. `DeferredChecks` holds a check for
every row of a deferred unique constraint, and keeps checks that have run. Any of them refused the change, since they hold values of the old type.

**Fix.** `ColumnTypeChange` resets those modes. It checks all rows against a unique constraint or a valid foreign key anyway, so it discards their
checks. A rollback to a savepoint restores both. The checks of a deferred or `NOT VALID` foreign key still give 55006.

**Cost.** None.

**Test.** `ScriptTest` with `deferred-type-change.sql`, recorded from PostgreSQL 15.
