# After 08007 a session continued without its temporary tables

Status: fixed

**Found by** an independent tester (a model): KA5.

**Symptom.** If the transaction had changed a temporary definition, a later DELETE of a temporary table emptied the permanent
table of that name.

**Cause.** Either the old or the new definitions may name freed storage, so the session forgot both.

**Fix.** The client gets its 08007, and 57P01 at its next query. Settling the outcome later and adopting the right definitions was
not built, since every statement would have to wait for that.

**Cost.** The client must reconnect.

**Test.** `SessionStateTest.unknownOutcomeEndsASessionWhoseTemporaryDefinitionsChanged`.
`FailoverTest.lostQuorumReportsAnUnknownOutcomeWithItsIdAndRefusesNewWork` asserted the loss, and now asserts that unchanged
definitions survive.
