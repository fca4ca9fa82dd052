# Many notifications for many listeners stopped apply

Status: fixed

**Found by** an independent tester (a model), with `notification_fan_out_stalls_apply.py`.

**Symptom.** With 1,000 listeners on each node, a commit of 20,000 notifications stopped all reads for 11 to 13 s.

**Cause.** The apply thread added each notification to each listener's queue. Past the memory limit, it also scanned all subscriptions for each session that it ended.

**Fix.** A channel is one linked list, and a listener has only a position in it. The apply thread appends once. A session merges its channels by sequence number,
so it still has a commit's notifications before the reply to a statement that saw the commit. The `notifier` thread wakes the listeners, and enforces the limit in one sorted pass.
`NotificationPacer` gives idle listeners a millisecond of an event loop at a time. The longest read then took 0.9 s, with five nodes and the clients on three cores.

**Rejected**, without building them:

- The same fan-out on another thread. Its 8 bytes for each pair would pass the limit, and end listeners that keep up.
- One reference for each commit and channel. The apply thread's work would still grow with channels times listeners.
- One list for all channels. A stalled listener would retain the notifications of every other channel.

**Cost.** One more thread hop for each delivery, and a session scans its channels when any notification has arrived since its last scan.

**Test.** `NotificationTest.listenersShareOneCopyOfEachNotification` and `idleListenerGetsSeveralTurnsOfInterleavedChannelsInOrder`, and `NotificationPacerTest`.
