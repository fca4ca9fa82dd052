# The notices of deferred triggers preceded those of their statement

Status: fixed

**Found by** an independent tester (a model): a lead without a script.

**Symptom.** In autocommit mode, a commit's notices came first.

**Cause.** The statement's reply is held until the commit, which wrote its own output at once.

**Fix.** A successful commit's notices are appended to that reply.

**Cost.** One copy of the reply, if there are such notices.

**Test.** `RoutineSessionTest.deferredTriggerFollowsEarlierNotices`.
