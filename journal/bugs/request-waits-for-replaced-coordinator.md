# An administrative request waited 60 s for a replaced coordinator

Status: fixed

**Found by** an independent tester (a model), in the code.

**Symptom.** `member` commands, `quorate_locks` and `pg_locks` waited a minute for a coordinator that fell silent after the handshake, although it had a successor.

**Cause.** `AdminRouter` had only the channel's timeout.

**Fix.** The wait ends 0.5 s after its node sees a successor or loses the quorum, or 5 s for a switchover, whose answer follows that. The list of locks is requested again. A change fails, and says that it may have been made.

**Failed attempts.** None.

**Cost.** None.

**Test.** `AdminRouterTest`.
