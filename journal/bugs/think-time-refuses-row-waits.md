# Think time makes an idle cluster refuse waits for rows

Status: open

**Found by** an independent tester (a model).

**Symptom.** 880 sessions thought for 0.2 to 2 s in their blocks, and 20 others took turns on one row. Those got 245 and 288 errors 53000 in 14 s; 1d907683 gave none.

**Cause.** `OverloadDetector` counts a client's think time as a slow transaction, as it did before. The [early refusal](../transaction-window.md#hot-rows-at-read-committed) behind eight waiters, from 43aec281, makes that visible after 0.25 s instead of 1.7.

**Fix.** Not tried. Omitting the client's time would also hide the [overload of slow clients](../overload.md) for which the detector exists. The early refusal could instead require hundreds of waiters on the coordinator; that needs a run at full size. It was not undone, since an overload at READ COMMITTED then fell below the normal load for all clients.

**Cost.** None so far.

**Test.** `OverloadTest.thinkTimeIsNoOverload` is expected to fail.
