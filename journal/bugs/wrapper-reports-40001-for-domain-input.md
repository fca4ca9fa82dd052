# The JDBC wrapper reports 40001 after the write of a domain's check in a literal

Status: fixed

**Found by** an independent tester (a model), with `wrapper_reports_40001_for_domain_input.py`.

**Symptom.** `SELECT '{a}'::audited_text[]`, where the domain's check calls a writing function, is not refused in autocommit mode. If its reply is lost, the client gets 40001 with the write committed. A composite literal does the same.

**Cause.** `LiteralInputs.bindLiteral` runs the check during planning and leaves a constant. The plan has no effect that `SqlEngine` would refuse or examine.

**Failed attempt.** `refuseNestedWrite` tested the session's accumulated plan effects, which include those of nested statements. The test still saw no refusal, for a reason that was not established. Those effects are also not cleared before every statement, so an earlier write could have caused a false refusal.

**Fix.** `SqlEngine.refuseInputWrite` refuses a query whose transaction gains its first effect during planning or the input of parameters, which had the same bug. The refusal precedes the caching of the plan, or the wrapper's second attempt would skip the check. That attempt at first [lost the write](cached-plan-skips-domain-check.md) anyway, so a plan whose compilation writes now forbids a replay.

**Cost.** Two calls of `hasEffects` for each execution. Not measured.

**Test.** `WrapperSessionTest.writeOfADomainCheckInALiteralIsRefused` and `writeOfADomainCheckInAParameterIsRefused`.
