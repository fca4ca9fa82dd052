# `EXECUTE` accepted `true` for an integer

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** It passed 1, where PostgreSQL gives 42804.

**Cause.** An argument of a built-in type got an explicit cast.

**Fix.** From cluster version 5, every argument gets the assignment cast of `ArgumentCasts`.

**Cost.** A read of the applied cluster version for each `EXECUTE` with arguments.

**Test.** `SessionValueTest.argumentOfExecuteGetsAnAssignmentCast`.
