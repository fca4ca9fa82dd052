# A busy loop sent keep-alives late

Status: fixed

**Found by** a reading of the timers, during the work on [storms of logins](../login-limiter.md).

**Symptom.** With many waiting sessions the interval is 700 ms, so a further delay of 300 ms ends the connection of a client with a timeout of 1 s. Three iterations of the loop could be added to it.

**Cause.** The interval began when the loop read the request, not when it arrived. And `SharedLoop` counted its queued tasks before Netty had added the due timers, so behind 1 ms of tasks they waited for another pass over the sockets.
A polled loop also stopped after 64 tasks once that time had passed.

**Fix.** After 100 ms, a session reads its request's age from the kernel and moves the deadline. A loop runs all due timers in the iteration that finds them.
A longest interval of 500 ms was written and withdrawn: keep-alives of 11,000 waiting sessions would take 22,000 packets a second, and packets were what the nodes lacked.

A request that stays unread for a whole second still gets none. Its loop is then stalled, and the client should leave.

**Cost.** One system call for a request that takes over 100 ms. The gain was not measured by itself.

**Test.** `SessionTimerTest.firstKeepAliveCountsFromTheArrivalOfTheRequest`, `SharedLoopGroupTest.dueTimerRunsBeforeTheNextPollDespiteSlowTasks`.
