# The JDBC wrapper reports 40001 after the write of a domain's check in a literal

Status: open

**Found by** an independent tester (a model), with `wrapper_reports_40001_for_domain_input.py`.

**Symptom.** `SELECT '{a}'::audited_text[]`, where the domain's check calls a writing function, is not refused in autocommit mode. If its reply is lost, the client gets 40001 with the write committed. A composite literal does the same.

**Cause.** `LiteralInputs.bindLiteral` runs the check during planning and leaves a constant. The plan has no effect that `SqlEngine` would refuse or examine.

**Failed attempt.** `refuseNestedWrite` tested the session's accumulated plan effects, which include those of nested statements. The test still saw no refusal, for a reason that was not established. Those effects are also not cleared before every statement, so an earlier write could have caused a false refusal.

**Not tried.** Add the effects of `DomainRoutines` to the plan for a literal outside stored text. That changes the routing of every query with such a literal.

**Test.** `WrapperSessionTest.writeOfADomainCheckInALiteralIsRefused`, expected to fail.
