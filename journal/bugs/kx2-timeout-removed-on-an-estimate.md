# A shorter timeout and its test were removed on an estimate

Status: fixed

**Found by** a review (a model), as KX2.

**Symptom.** 0d89c8ef removed the timeout of 1 s for a backlog that has lasted 5 s, with `lastingBacklogShortensTheTimeout`. No test then covered a lasting backlog.

**Cause.** Earlier refusals were estimated to cost more than the keep-alives that they save.

**Fix.** It was measured, with 5,000 pgjdbc connections at about three times the capacity, on six cores of a busy host, in alternating windows of 7 s.

| Timeout | Writes a second | Refusals a second |
|---|---|---|
| 1.7 s | 2,671; 3,645; 2,338 | 313; 51; 388 |
| 1 s | 2,845; 2,699; 1,930 | 1,170; 1,190; 1,357 |

The shorter timeout gives over three times the refusals, and no more throughput: 14% less on average, which is within the noise. It stays removed.

**Cost.** A refusal comes after 1.7 s, and that of a retry after 2.4 s.

**Test.** `TransactionWindowTest.lastingBacklogKeepsItsTimeout` holds a backlog for 20 s, and bounds the longest wait from both sides within 25 ms, as well as the refusals and the throughput.

An independent tester (a model) read the replacement. Its bounds are tighter, but it checks 1.7 s instead of the removed 1 s, and drives transaction blocks where the old test drove single requests.
