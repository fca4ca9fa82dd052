# A session lost the advisory lock of an open portal with no 57P01

Status: fixed

**Found by** an independent tester (a model), with `paused_portal_hides_advisory_lock_loss.py`.

**Symptom.** After a failover it committed writes while another session held the lock.

**Cause.** Session locks were reported only with a final reply. Streamed results had that gap before, and [pausing at a
row limit](kl11-row-limit-runs-later-rows.md) made it common.

**Fix.** The locks can be inspected while a worker runs, and every reply reports them.

**Cost.** None.

**Test.** `AdvisoryLockRoutingTest.lossOfALockThatAnOpenPortalTookEndsTheSession`.
