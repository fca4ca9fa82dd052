# A routine converted values with the catalog of its caller

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** At READ COMMITTED, `RETURN to_regclass('late')` as text gave the OID of a table that was created during the call. With READ ONLY, a
`%ROWTYPE` variable rounded a value to the type that its column had before a concurrent `ALTER TABLE`.

**Cause.** The statement ran at the newer schema, but `EngineStatements.readCatalog` read the calling statement's. The result of an SQL function had the
same mistake.

**Fix.** A volatile routine reads its catalog in a nested statement if the schema may have changed.

**Cost.** One comparison after each statement of a routine. A volatile SQL function whose result is cast to text looks up the cached catalog.

**Test.** `RoutineStatementTest.resultAfterALockHasTheNameOfANewTable` and `rowVariableAfterALockHasTheNewColumnType`.
