# `RENAME COLUMN` got 55006 while the table had deferred trigger events

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** A transaction could not rename a column of a table whose deferred triggers had yet to fire. PostgreSQL permits that.

**Cause.** Every change of the columns was refused, since an event keeps its rows and its compiled trigger.

**Fix.** A change of the names alone is permitted. The trigger is compiled again when it fires, as after a rename of its table, so `NEW` has the new names.

**Cost.** None.

**Test.** `ScriptTest` with `deferred-order.sql`, and `RoutineKnownIssuesTest.columnCanBeRenamedWithPendingEvents`.
