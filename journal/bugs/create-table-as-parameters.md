# CREATE TABLE AS and SELECT INTO refused parameters

Status: fixed

**Found by** an independent tester (a model), with `create_table_as_parameters.py`.

**Symptom**: 42P02 when a driver bound a value.

**Cause**: The query was checked like a stored definition, and a `DdlPlan` had no parameter types.

**Fix**: `StatementCompiler` infers the types from the query, and the execution plans it with the values.

**Cost**: A query with parameters is planned twice.

**Test**: `ParametersTest.tableIsCreatedFromAQueryWithParameters`.
