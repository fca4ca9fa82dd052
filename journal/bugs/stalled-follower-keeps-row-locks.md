# A follower with a stalled disk kept its row locks

Status: fixed

**Found by** an independent tester (a model), with `stalled_follower_keeps_row_locks.py`.

**Symptom.** A transaction locked a row and then read an uncached one on its stalled node. A writer of that row on a healthy node had no reply in 10 s.

**Cause.** A transaction checked its node only at its start. No interrupt ends a read of the disk, and the node's heartbeats kept its locks alive.

**Fix.** Once a node is known to be stalled, a transaction that is open on the coordinator continues there. One that is already blocked is checked every 700 ms, and aborted on the
coordinator if the node is stalled. Without the first rule, the node's sessions that queue for one row would each have held it that long.

Stopping the heartbeats would also have aborted the node's forwarded transactions and ended its advisory locks, although those need no disk.

**Cost.** That transaction gets 40001, and its statement still waits for the disk, as in PostgreSQL. A local statement that leaves the event loop while its transaction is open on the coordinator sets a timer; not measured.

**Test.** `HungReadIT.followerReleasesItsRowLocks`.
