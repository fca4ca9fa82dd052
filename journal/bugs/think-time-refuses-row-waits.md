# Think time makes an idle cluster refuse waits for rows

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** 880 sessions thought for 0.2 to 2 s in their blocks, and 20 others took turns on one row. Those got 245 and 288 errors 53000 in 14 s; 1d907683 gave none.

**Cause.** `OverloadDetector` counts a client's think time as a slow transaction, as it did before. The [early refusal](../transaction-window.md#hot-rows-at-read-committed) behind eight waiters, from 43aec281, makes that visible after 0.25 s instead of 1.7.

**Fix.** The early refusal also needs 250 statements that wait for rows on the coordinator, and then lasts 10 s, since the refusals remove that evidence. Its gain came from removing thousands of waiters,
which held their other rows and their permits; twenty cost nothing. Omitting the client's time from the detector was rejected: it would also hide the [overload of slow clients](../overload.md) for which that exists.

The tester's script now has no refusal in its measured run, and a longest wait of 0.7 s. Its cold warm-up had 10, with waits of up to 2.1 s: think time still gives waits for rows the documented deadline of 1.7 s, as in 1d907683.

**Cost.** None that could be measured. Five nodes and 3,000 pgjdbc connections shared four cores, at a load average of 69 to 84, with only the first compiler in the nodes.
`freight.sh overload` offered four times the capacity for 24 s, with `--read-committed --hot-percent 60`. The builds took turns.

| Build | Capacity | Committed in the burst | Share, % | Longest request in it, s |
|---|---|---|---|---|
| 7ff2df00 | 509; 504; 599 | 336; 362; 289 | 66; 71; 48 | 3.5; 2.8; 2.8 |
| With the fix | 583; 437; 393 | 363; 354; 241 | 62; 81; 61 | 2.6; 2.9; 3.5 |

A temporary log line showed that the early refusal began once in each run, and did not have to begin again. Neither build was normal 5 s after the burst. It was not measured at full size.

**Test.** `OverloadTest.thinkTimeIsNoOverload` fails without the fix. `waiterBehindALongQueueIsRefusedEarly` and `OverloadDetectorTest` cover the refusal and its threshold.
