# A cursor returned what was committed after its DECLARE

Status: fixed

**Found by** the routing simulator (11 of 200 seeds, such as 37), and by an independent tester (a model).

**Symptom**: A READ COMMITTED cursor returned a commit that became durable only after `DECLARE` had replied, so a read that started after that
reply could see an older state than the cursor. A cursor over `pg_class` that could not read ahead returned a table created after `DECLARE`.

**Cause**: The coordinator's snapshots include pending commits, and a reply waits only for those that it reveals; `DECLARE` reveals none.
Each fetch gives functions the newest catalog, and system tables were computed from that one too.

**Fix**: Suspending a READ COMMITTED statement makes its reply wait for every commit of its snapshot. System tables are computed from the catalog of the opening.

**Test**: `StatementFrameTest.suspensionWaitsForThePendingCommitsOfItsSnapshot`, `CursorTest.systemTablesAreReadAsOfDeclare`.
