# An idle node held and refused blocks with think time

Status: fixed

**Found by** an independent tester (a model). It was a regression from 43aec281, [the window](../transaction-window.md).

**Symptom.** 1,200 sessions on two loops each read a row, paused for 0 to 2 s and committed. In 25 s they ran 20,837 to 23,215 blocks, with a start p99 of 1.4 to 1.7 s and 62 to 460 refusals.
1d907683 ran 29,265 to 29,437, at 22 to 26 ms.

**Cause.** A round measures only blocks that started in it, so of widely varying durations it sees the shortest, and its mean depends on its length. A probe took that noise for a queue. The simulation's durations had varied by only 20%.

**Fix.** A block leaves the window once it has awaited its client for 200 ms in all, if TCP shows that the client has acknowledged its reply and sent nothing since. A full network queue leaves the reply unacknowledged, and a
slow loop leaves the request unread, so both still count. The sum covers many short pauses too. That alone still refused blocks in the simulation at 1,500 a second for a loop, so a round in which most blocks leave this way now counts as having no queue.
The script then ran 29,444 blocks, at a p99 of 6 ms and with no error. With exponential pauses it ran 29,722 at 3 ms, and with up to 11 pauses of about 80 ms, 37,721 at 49 ms. Each is one run.

**Cost.** Clients that are themselves the bottleneck, with round trips of over 40 ms, are no longer limited. A candidate costs a `getsockopt` every 20 ms. Durations that vary as widely inside the server can still mislead a probe.

**Test.** `TransactionWindowTest.randomThinkTimeLimitsNothing`. Only the script covers the reading of the socket's state.
