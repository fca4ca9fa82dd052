# The timeouts of the queues added up to 3.4 s

Status: fixed

**Found by** a reading of the code (a model), as KE6.

**Symptom.** In an overload, a transaction could wait 2.4 s on its node, 0.4 s on the coordinator's event loop and 0.6 s for admission, before it got 53000.

**Cause.** Each later queue deducted the earlier waits, but kept a minimum of its own.

**Fix.** `QueueDeadline` cuts those minimums to what remains of 2.5 s, with 100 ms of grace for each queue. The sum is 2.6 s. S14's "at least 0.6 s" yields to the brief's B5.
A transaction that has already waited 3 s, as after a lost quorum, keeps the minimums.

The queues cannot count the time that a request spends unread in a socket. The overload with 34,000 connections was not repeated, since the machine was never quiet.

**Cost.** A transaction that has waited about two seconds is refused up to 0.8 s earlier.

**Test.** `QueueDeadlineTest`.
