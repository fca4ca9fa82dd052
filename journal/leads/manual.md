# The promises that the manual weakened between c8213dc3 and 8459effd

An independent reviewer (a model) listed 27. Each was compared with the present manual and known issues; none was run for this table.

| Weakening | Verdict |
|---|---|
| More failovers of many clients over 3 s; one seed over slow links; slow nodes, packet loss and pauses; the resource mix; wide rows past `--memory` | Bugs, each a known issue |
| A short follower's disk can fill; a promotion's new conditions and the wait for a learner | Bugs, each a known issue. [One fix lost commits](../bugs/three-voters-wait-for-learner.md) |
| The guarantees no longer said that old disk images lose commits | The sentences are restored |
| Lock waiters got 40001 after any change of coordinator | [Fixed for a switchover](../bugs/switchover-fails-lock-waiter.md). After a failover and in an overload, the refusal keeps the three seconds |
| Needless 40001s after clock steps, 23505 without a wait, and the lock of a skipped key | Fixed, except for the serializable 23505. That, the long `INSERT ... SELECT` and partition DDL are known issues |
| An idle transaction ends only once it blocks others; DDL passes an open cursor | Deliberate. The first is nearer to PostgreSQL's default; in the second, the cursor keeps its rows |
| A replay fails if its lock was held meanwhile; a fetch can get 40001; a lost transaction can close its connection; the wrapper's 08007 and 25P01; a NULL outcome after a disaster recovery | Each replaced a wrong answer with an error |
| Slow nodes end their sessions; the coordinator hands over by itself; later deferred locks; shorter queues | Deliberate, for the three seconds. Their harm at full size is a known issue |
| No rolling upgrade from below version 3; a failed backup keeps its files; a rebuild deletes `quarantine/`; a start reads the log of open transactions; the limits of spilled transactions, databases and slots | Costs of features, with upgrade steps in the changelog |
