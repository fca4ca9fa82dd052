# A cached plan skips the write of a domain's check in a literal

Status: open

**Found by** a developer (a model), in the test of [the wrapper's refusal](wrapper-reports-40001-for-domain-input.md).

**Symptom.** Through pgjdbc, two executions of `SELECT '{a}'::logged_text[]`, whose check inserts a row, insert one row. In a transaction block even the first execution lost its row.

**Cause.** `LiteralInputs.bindLiteral` runs the check during planning and leaves a constant. Later executions and replays use the cached plan.

**Partial fix.** If planning gives a transaction its first effect, the statement runs on the coordinator and is not replayed. A write after earlier effects is not detected.

**Not tried.** Converting such a literal at execution, as for one that reads the clock, would run the check for each row. Leaving the plan uncached would run it for each of a statement's several plan lookups.

**Test.** `WrapperSessionTest.eachStatementRunsTheDomainCheckOfItsLiteral`, expected to fail.
