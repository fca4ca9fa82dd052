# A JDK update overwrote generated values that call a user's function

Status: fixed

**Found by** an independent tester (a model), with `jdk_update_recomputes_with_wrong_search_path.py`, `jdk_update_rewrites_table_for_ever.py` and `verify_ignores_database_search_path.py`.

**Symptom.** After a restart with other time zone data, the migration stored other values, disabled a unique index, or rewrote one table without end. `quorate verify` reported healthy tables.

**Cause.** It took any other result of a function as a changed rule. But a function can depend on the time or on its writer's settings, and the migration used the built-in search path. A new release name counted as a change too.

**Fix.** The migration recomputes only columns of built-in functions, which are deterministic, so its passes end. Other columns keep their values, as in PostgreSQL. Index repairs and `quorate verify` use the database's search path
(`MaintenanceTasks`). Data with equal rules changes nothing.

The search path alone would not do: a role or a session can have its own. Evaluating twice finds `now()` only in separate transactions, and never `current_date`.

**Cost.** After a real change of rules, such a column keeps its old values until `UPDATE ... SET column = DEFAULT`. `quorate verify` reports the table.

**Test.** `TimeZoneDataTest.columnThatCallsAUsersFunctionKeepsItsValues`, `repairAndVerificationUseTheSearchPathOfTheDatabase` and `releaseWithEqualRulesAffectsNothing`.
