# A concurrent `DROP COLUMN` shifted the fields of a row variable

Status: fixed

**Found by** an independent tester (a model), with `12-routines/row_variable_keeps_dropped_column.py`.

**Symptom.** At READ COMMITTED, a function stored a credit limit as a balance.

**Cause.** The variable had the fields of the caller's catalog, each statement those of the newest, and rows are assigned by position.

**Fix.** A routine pins the row types of its variables. A nested statement that would follow another transaction's change of one reruns
the outermost statement.

**Failed attempts.** Refreshing the variables from the newest catalog, as the script suggests, was rejected: a change between a
statement and its assignment, or during a `FOR` loop, would still shift the fields.

**Cost.** That rerun, or 40001 for a statement that cannot rerun.

**Test.** `ObsoletePlanTest.rowVariableHasTheFieldsOfTheRowThatItGets`.
