# A one-row query of nextval with a row limit prevented a replay

Status: fixed

**Found by** an independent tester (a model), with `paused_portal_prevents_replay.py`.

**Symptom.** A transaction got 40001 in a failover after asyncpg's `fetchrow`.

**Cause.** A regression of [pausing at a row limit](kl11-row-limit-runs-later-rows.md), which streamed even the only
row.

**Fix.** A query whose effects are all in its select list pauses only once it has found another row. One that does pause
has streamed, and is still not replayed.

**Cost.** With FOR UPDATE, that next row is locked.

**Test.** `ReplayCoverageTest.onlyRowOfAPortalWithALimitIsReplayed`.
