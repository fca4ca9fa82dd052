# The arguments of window calls ran for rows that did not use them

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** `lag` drew a value for its `nextval` default in every row. The search for the same mistake showed 22012 from `sum(1 /
x) FILTER (WHERE x <> 0) OVER ()`, and volatile arguments that ran in the order of the scan.

**Cause.** Every argument was computed below the sort.

**Fix.** `WindowEvaluator` evaluates an argument at each use of a row, after the `FILTER`. As in PostgreSQL, the aggregates of a
window advance together, and one with a volatile argument restarts when its frame's start moves.

**Cost.** Arguments are no longer computed by parallel scans, and the sort holds their inputs instead of their values. Not
measured.

**Test.** `ScriptTest` with `volatile-calls.sql`.
