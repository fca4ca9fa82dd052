# A pending switchover delayed a slow handover, and SIGTERM took 15 s

Status: fixed

**Found by** an independent tester (a model), with `pending_switchover_delays_slow_handover.py` and `sigterm_waits_for_overlapping_transactions.py`.

**Symptom.** A coordinator that had found itself slow waited 10 s for another switchover to give up. Beside overlapping transactions, a stop outlasted a grace period of 10 s.

**Cause.** All switchovers share a monitor, which is held through the drain, and the drain had no total deadline.

**Fix.** A drain can be aborted. A stop or an urgent handover aborts any other drain, and a stop's own ends after 6 s.

**Cost.** The aborted `quorate switchover` fails, with the reason.

**Test.** `TransactionDrainerTest.abortEndsAnAttemptAndAdmitsTransactions`. Only the scripts, which depend on timing, cover the two callers.
