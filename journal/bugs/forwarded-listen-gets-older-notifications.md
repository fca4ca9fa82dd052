# A forwarded `LISTEN` gets earlier notifications

Status: open

**Found by** an independent tester (a model), with `forwarded_listen_gets_older_notifications.py`. 8459effd has it too.

**Symptom.** On a follower that lags, a `LISTEN` after a write, or under a session-level advisory lock, gets notifications that were acknowledged before it was sent. Beside a bulk writer, 14 of 75 such sessions got up to four. None was missed, repeated or reordered.

**Cause.** The statement takes its snapshot on the coordinator, and the session's node starts the delivery at its own applied position.

**Fix.** None was attempted. The node would have to learn the snapshot's position, and skip the channel's notifications up to it.

**Cost.** None.

**Test.** None. One was written for the routing simulator, which refuses tasks of the notifier's real thread. To see it on three nodes, take `pg_advisory_lock(1)` on a follower and block the coordinator's link to it. Commit a large insertion with a `NOTIFY`, run `LISTEN`, and open the link.
