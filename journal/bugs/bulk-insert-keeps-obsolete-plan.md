# A bulk insert omitted a partition that was newer than its plan

Status: fixed

**Found by** an independent tester (a model), with `10-rows/bulk_insert_keeps_obsolete_plan.py`.

**Symptom.** `INSERT ... SELECT` into a new table copied 3,000 of 3,100 rows, and the transaction then deleted them all.

**Cause.** The load moved the snapshot to the newest schema after the query was planned, and counted the plan as current.

**Fix.** `BulkLoad.start` reruns the statement unless it was planned in the catalog that the load has adopted. `COPY` uses it too. The
custom plan is made afterwards, so that slow planning cannot lose that race repeatedly.

**Failed attempts.** None.

**Cost.** One rerun, before any row.

**Test.** `ObsoletePlanTest.bulkInsertIsPlannedInTheSchemaWhoseRowsItReads`.
