# A canceled procedure kept the session state of the transaction that it rolled back

Status: fixed

**Found by** an independent tester (a model), with `stopped_procedure_keeps_uncommitted_state.py`.

**Symptom.** After 57014, a setting had an uncommitted value, and a temporary table was empty.

**Cause.** A cancel that crosses an intermediate reply arrives as a stop request. `SqlEngine` counts a stopped statement as a success, and
restores no settings.

**Fix.** `TransactionControl.runCode` turns a stop into an error.

**Cost.** None.

**Test.** `ProceduralCodeTest.cancelAtAnIntermediateReplyKeepsOnlyTheCommittedState`.
