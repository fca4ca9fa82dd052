# A cached plan skips the write of a domain's check in a literal

Status: fixed

**Found by** a developer (a model), in the test of [the wrapper's refusal](wrapper-reports-40001-for-domain-input.md).

**Symptom.** Through pgjdbc, two executions of `SELECT '{a}'::logged_text[]`, whose check inserts a row, inserted one row. In a transaction block even the first execution lost its row.
A check that reads a table kept its first verdict.

**Cause.** `LiteralInputs.bindLiteral` ran the check during planning and left a constant. Later executions and replays used the cached plan.

**Fix.** Planning runs only the immutable checks. It keeps each other one with its value as a `LiteralCheck`, which every execution runs once, before its plan, and adds the
check's effects, so routing sees them. The literal stays a constant that an index can use. A template is now rejected before its parameters are read, since the original text repeated their checks.

**Rejected.** Forbidding the replay if planning gave the transaction its first effect landed first, and missed a write after earlier effects. Converting the literal at execution
would run the check for each row, and an uncached plan for each of a statement's several plan lookups.

**Cost.** PostgreSQL runs the check once for a prepared statement, and reports its error at Parse.

**Test.** `WrapperSessionTest.eachStatementRunsTheDomainCheckOfItsLiteral` and `cachedPlanAppliesADomainCheckThatReadsATable`.
