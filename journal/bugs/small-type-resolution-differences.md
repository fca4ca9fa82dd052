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

**Fix.** Each but the fourth follows PostgreSQL's rule. The side of a merged column also decides which `GROUP BY` or `DISTINCT` is valid, so it changes only for the
types whose equal values can differ, and not in a view, which an earlier release may have stored.

**Regressions.** An independent tester (a model) found two. In `using_view_binds_two_ways.py`, `CREATE VIEW` applied both rules and could group by neither
side; it now uses the stored text's. In `nested_any_leaves_stale_generated_column.py`, the fourth fix left a generated column stale after an upgrade within
cluster version 3, which recomputes nothing. That fix was reverted, and the form is a known issue.

**Cost.** A view still gives the left value. A new query that selects such a merged column and groups by the left one gets 42803, as in PostgreSQL.

**Test.** `ScriptTest` with `type-resolution.sql`, and `MigrationTest.viewThatGroupsByTheLeftColumnOfUsingCanBeRestored`.
`KnownDifferencesTest.viewMergesToTheColumnWithoutACast` and `nullEqualsNoElementOfNestedEmptyArrays` are expected to fail.
