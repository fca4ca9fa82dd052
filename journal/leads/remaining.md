# Leads on upgrades, deposed coordinators, LISTEN and COPY

Tried by an independent tester (a model).

| Lead | Verdict | Evidence |
|---|---|---|
| A downgrade after a kill between an ingestion and its range deletion (`PendingDeletions`) | Confirmed and [fixed](../bugs/pending-deletions-key-changed.md); a regression against 8459effd | The record's key had changed, so the earlier release ignored it. After a downgrade to 8459effd or c8213dc3, the node kept a truncated table's rows, `verify` failed, and the node was rebuilt. Queries were right. The same kill with no change of release left identical replicas. |
| A deposed coordinator's stale existence (`ReplyBarrier.noteSuccessfulWrite`) | Confirmed, also on 8459effd; fixed except in a locking subquery | At READ COMMITTED, `UPDATE ... RETURNING EXISTS (...)` on a cut-off, resumed coordinator returned true after the successor had acknowledged the row's deletion. Its `COMMIT` got 40001. After the fix, 6 rounds of 18 statements gave one stale value, with `FOR KEY SHARE`, which is a known issue. |
| A forwarded `LISTEN` (`Notifications.listen`) | Confirmed, also on 8459effd; a known issue | On a lagging follower, 60 of 60 sessions with an advisory lock got a notification that was acknowledged before their `LISTEN`, and none without the lock did. In 125 sessions beside a bulk writer, no notification was missed, repeated or reordered. |
| A rolling upgrade with "quorate.Bound role OID" (`Settings`) | No bug found | 80 cases bound a portal under one role and executed it under another. They ran for each pair of an old or new coordinator and session node, from 8459effd and from c8213dc3. Each result equalled that before the upgrade, and no privilege outlasted its portal. From 8459effd, all equalled PostgreSQL 18's. From c8213dc3, 16 cases that call `set_config` got 42501 where PostgreSQL succeeds, also before the upgrade. |
| `COPY FROM ... WHERE` without `SELECT` on its columns (`CopyFromPlan`) | A difference from PostgreSQL, with no leak found | PostgreSQL 18 gives 42501, and Quorate copies. The condition sees only the input row and its defaults, and no stored row. Subqueries, generated columns, whole rows, a function without `EXECUTE` and a table with row-level security behave as in PostgreSQL. |
