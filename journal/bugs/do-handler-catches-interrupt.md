# A `DO` handler caught a failover's lock timeout

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** `do_handler_catches_failover_timeout.py`: after a failover under 1,400 clients, `WHEN OTHERS` caught the 53000 of a
lock wait, and the block committed without its write.

**Cause.** `BlockExecutor` recognized interrupts by their SQLSTATE class, and 6f64f165 added one of class 53.

**Fix.** It throws any pending interrupt before it looks for a handler.

**Cost.** None.

**Test.** `DoBlockTest.handlerDoesNotCatchAnInterrupt`.
