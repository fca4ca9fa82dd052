# A trigger with a transition table prevented a replay

Status: fixed

**Found by** an independent tester (a model), with `transition_table_prevents_replay.py`.

**Symptom.** Its transaction got 40001 in every failover.

**Cause.** A transition table was bound like a system catalog.

**Fix.** It has no such effect, since its rows derive from the statement's own writes.

**Cost.** None.

**Test.** `NestedStatementReplayTest.transitionTableIsReplayed`.
