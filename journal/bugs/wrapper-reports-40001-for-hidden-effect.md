# The JDBC wrapper reported 40001 after an effect that its text did not show

Status: fixed

**Found by** a developer (a model), by reading the code.

**Symptom.** If its node failed, an autocommit statement got 40001 although a routine or view had called `setval` or a slot function. `pg_catalog.jsonb_to_record` counted as a read although a domain's check wrote.

**Cause.** The wrapper knew the first only from the text. For the second, the node refuses a hidden write unless the wrapper must have seen a user's function, and took
`jsonb_to_record` for one, since it is bound apart from the other built-in functions. Its plan also lacked the effects of the checks.

**Fix.** Before a hidden effect, a statement already waited for its session's node. For the wrapper, that reply now has a ParameterStatus, which the session flushes before it lets the
statement continue. The wrapper reports 08007 if it has seen that. A deferred trigger sends the notice with the announcement of its commit, also to a session on the coordinator; from another node, that needs cluster version 5. No name under `pg_catalog` counts as a user's function, and the refusal after execution now depends on whether a routine ran, and not on the plan.

**Rejected.** Refusing the effect until the wrapper consents would also survive a lost notice. But a node cannot tell the wrapper's own block from the application's, so each autocommit write would need another round trip.

**Cost.** None for other statements. The network can lose the notice together with the node, which stays a [known issue](../../docs/known-issues.md).

**Test.** `JdbcWrapperIT.immediateEffectOfARoutineOrViewIsNeverReportedAsRetryable` and `WrapperSessionTest.writeOfADomainCheckInAJsonRecordIsRefused`. `JdbcWrapperIT.immediateEffectIsNotReportedAsRetryableIfItsNoticeIsLost` is expected to fail.
