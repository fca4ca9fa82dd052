# Another session's rename changed the meaning of a temporary table's expression

Status: fixed

**Found by** an independent tester of the fixes (a model): `rename_breaks_temporary_expressions.py`.

**Symptom.** A partial index gave wrong rows after labels were renamed, and a default failed after its sequence was.

**Cause.** A rename rewrites stored text, but cannot reach that of other sessions.

**Fix.** `TemporaryDependencies` claims each object that such text names, with its schema. Renaming it gets 55006, and dropping it
2BP01, until the table is gone.

**Cost.** PostgreSQL allows those renames.

**Test.** `TemporaryTableTest.anotherSessionCannotChangeWhatAnExpressionNames`.
