# A lost reply to COMMIT erased all of the session's sequence values

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** `currval` of a sequence that the transaction had not used got 55000.

**Cause.** The lost reply may have replaced provisional values, and `CoordinatorLink.settleCommit` dropped every value.

**Fix.** It drops only the sequences of the provisional steps that the commit carried. Their `currval` stays undefined,
since no node knows it.

**Cost.** None.

**Test.** `SequenceOrderTest.lostCommitReplyUndefinesOnlyARedrawnCurrval`.
