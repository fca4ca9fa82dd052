# A custom plan merged two grouping keys

Status: fixed

**Found by** an independent tester (a model), with `10-rows/custom_plan_merges_grouping_keys.sql`.

**Symptom.** Past 400 rows, subtotals of `ROLLUP (f($1, x), f($2, x))` looked like detail rows.

**Cause.** Parameters became constants before the keys were compared.

**Fix.** A statement with grouping sets keeps its parameters. So does a `void` parameter, which a call must omit.

**Failed attempts.** None.

**Cost.** Such a plan does not use its parameter values for estimates, and prunes partitions when it runs.

**Test.** `ScriptTest` with `custom-plans.sql`, recorded from PostgreSQL 15.
