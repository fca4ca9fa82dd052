# `pg_shdepend` listed only the current database

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** It could not explain a refused `DROP ROLE`.

**Cause.** `DependencyRows` read one database's catalog.

**Fix.** It reads all, and a serializable reader records all. Temporary tables of other sessions are still not listed.

**Cost.** DDL in any database invalidates such a reader.

**Test.** `KnownDifferencesTest.sharedDependenciesIncludeOtherDatabases` and `DatabaseSchemaLockTest.readFailsOnlyForAnOpenChangeThatInvalidatesIt`.
