# SET in a routine prevented a replay

Status: fixed

**Found by** an independent tester (a model), with `routine_setting_prevents_replay.py`.

**Symptom.** Its transaction got 40001 in every failover, although the client's own `SET LOCAL` or `SET CONSTRAINTS` is replayed.

**Cause.** Every nested statement but a data statement or `CALL` forbade a replay.

**Fix.** It does so only if it would as the client's own. Dropping the rule alone would be wrong twice: local execution discards a statement's changes of the session, and a replay that takes another
branch would leave the session the settings of the first execution. So such a statement still runs on the coordinator, and its recording has a digest of the utility statements, which
the replay must match. An older coordinator reports a mismatch.

**Cost.** 16 bytes in the reply of such a statement.

**Test.** `NestedStatementReplayTest`. `ProceduralCodeTest` had expected the 40001 for `SET`, and now expects it for `set_config`.
