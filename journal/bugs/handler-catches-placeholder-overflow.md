# A handler caught an error that came from a placeholder of nextval

Status: fixed

**Found by** an independent tester (a model): a lead without a script.

**Symptom.** A function with a handler drew 1, 3, 5 and 7.

**Cause.** Local execution first runs with placeholders. One overflowed an `int`, and the handler's own draw was fetched too.

**Fix.** No handler runs in an attempt that has placeholders. The attempt ends, and runs again with the values.

**Cost.** A statement whose handlers draw again several times moves to the coordinator.

**Test.** `RoutineStatementTest.handlerSeesNoErrorOfAPlaceholder`.
