# A volatile CTE was reused for outer rows with equal values

Status: fixed

**Found by** an independent tester (a model), with `correlated_volatile_cte_cached.sql`.

**Symptom**: 20 rows got 2 distinct UUIDs.

**Cause**: The CTE's rows, and the enclosing subquery, were cached by the values of the correlated columns.

**Fix**: The query that has the `WITH` counts its runs in a slot (`CountRuns`), which is a free slot of the CTE, so
every cache above a scan depends on it. Disabling the cache was rejected: two scans in one run must share their rows.
The hash table of a volatile correlated join input had the same bug. The opposite one, a volatile subquery that reads
only the columns of a more distant query and ran for each row, uses the counter too.

**Cost**: Such a CTE or hash table is rebuilt for every outer row; not measured.

**Test**: `ScriptTest` with `volatile-calls.sql`, and `DifferentialIT.evaluationMatchesPostgres`.
