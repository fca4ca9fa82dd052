# Five narrow forms gave other values than PostgreSQL

Status: fixed

**Found by** an independent tester (a model), with `small_type_resolution_differences.py`.

**Symptom and cause.**

| Form | Result | Cause |
|---|---|---|
| An inner `JOIN ... USING` of an integer and a `numeric` | 2 for 2.00 | The merged column was always the left one, not the one without a cast |
| A `real` in an `IN` list of outer columns | A missed row | Only values that read no column got the common type |
| `min` and `max` of equal `bpchar` values | Other padding | The last one was kept, as for other types |
| `NULL = ANY (ARRAY[empty])` | NULL for false | `Constructs.getArrayLength` counted subarrays |
| A `timetz` in a skipped hour | The later offset | The offset was that of the resulting instant. The cast from `time` had the same mistake |

**Fix.** Each follows PostgreSQL's rule. The side of a merged column also decides which `GROUP BY` or `DISTINCT` is valid, so it changes only for the
types whose equal values can differ, and not in a view, which an earlier release may have stored.

**Cost.** A view still gives the left value. A new query that selects such a merged column and groups by the left one gets 42803, as in PostgreSQL.

**Test.** `ScriptTest` with `type-resolution.sql`. `KnownDifferencesTest.viewMergesToTheColumnWithoutACast` is expected to fail.
