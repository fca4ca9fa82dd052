# A dump replaced a user's `uuid_generate_v4`

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** A default that called `app.uuid_generate_v4()` was dumped as `gen_random_uuid()`.

**Cause.** `DefinitionPrinter` matched only the name.

**Fix.** It skips a call with a schema, which only a user's function has there.

**Cost.** None.

**Test.** `DumpStatementTest.defaultKeepsUserFunctionWithBuiltInName`.
