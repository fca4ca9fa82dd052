# A large temporary table with an enum got 40001 beside unrelated DDL

Status: fixed

**Found by** an independent tester of the fixes (a model): `temporary_enum_table_fails_on_unrelated_ddl.py`.

**Symptom.** `CREATE TEMP TABLE AS` failed at READ COMMITTED.

**Cause.** A regression of [the claims on enums](dropped-enum-removes-temporary-tables.md), never released. They took a table
lock, which ends an attempt after any schema change.

**Fix.** A claim takes a row lock on the object's catalog record instead.

**Cost.** None.

**Test.** `TemporaryTableTest.largeBuildWithAnEnumSurvivesAnUnrelatedSchemaChange`.
