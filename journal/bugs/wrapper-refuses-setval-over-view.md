# The JDBC wrapper got 25P01 for `setval` over a view with a volatile function

Status: fixed

**Found by** an independent tester (a model), with `wrapper_refuses_setval_over_view.py`.

**Symptom.** Autocommit `SELECT setval('s', max(id)) FROM t` always failed if a view or a policy called a VOLATILE function. No release had this bug.

**Cause.** The fix of [wrapper-reports-40001-for-unseen-write](wrapper-reports-40001-for-unseen-write.md) made nodes refuse that query, and the wrapper repeated no text with an immediate effect, although nothing had run.

**Fix.** A node does not refuse a query whose text calls `setval`, `pg_cancel_backend` or `pg_terminate_backend`: the wrappers of all releases report 08007 for those. Earlier wrappers take slot functions and statistics resets for reads, so those are still refused. The wrapper now repeats them unless the error has the detail that marks a refusal after execution. It also looks for calls in a query that starts with `TABLE`.

**Cost.** None measured.

**Test.** `WrapperSessionTest.statementsThatHideNoWriteAreNotRefused`, `JdbcWrapperIT.immediateEffectCanReadAViewWithAVolatileFunction`, `SqlKindTest`.
