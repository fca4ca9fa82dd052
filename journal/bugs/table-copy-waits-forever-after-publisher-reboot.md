# A table copy waited forever on a lost connection

Status: fixed

**Found by** an independent tester (a model), with `table_copy_waits_forever_after_publisher_reboot`.

**Symptom.** After 70 s there was no error and no retry.

**Cause.** A copy only reads, so it gets no reset, and it had no probe.

**Fix.** After 30 s of silence, `GuardedSocket` has another connection look for the copy's slot. A plain timeout would also end a copy that
waits for a lock or filters many rows. The publisher's `idle_session_timeout` and `transaction_timeout` are turned off too.

**Cost.** One connection for each 30 s of silence.

**Test.** `GuardedSocketTest.failedProbeEndsAnUnlimitedWait`.
