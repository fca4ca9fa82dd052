# A view with FOR KEY SHARE took no lock

Status: fixed

**Found by** an independent tester (a model), with `locking_view_takes_no_lock.py`.

**Symptom**: Another session deleted a row that an open transaction had read through the view.

**Cause**: Local execution decides from a statement's text whether its locks may be deferred, and so did not see the
view's clause.

**Fix**: `DataPlan` hands such a statement to the coordinator. That also covers a write that reads a locking view, which
confirming only reads would have missed.

**Cost**: Such a transaction continues on the coordinator; not measured.

**Test**: `LockingViewTest`.
