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

**Fix.** Each of the first three follows PostgreSQL's rule. The side of a merged column also decides which `GROUP BY` or `DISTINCT` is valid, so it changes only for the
types whose equal values can differ, and not in a view, which an earlier release may have stored.

**Regressions.** An independent tester (a model) found two. In `using_view_binds_two_ways.py`, `CREATE VIEW` applied both rules and could group by neither
side; it now uses the stored text's. In `nested_any_leaves_stale_generated_column.py`, the fourth fix left a generated column stale after an upgrade within
cluster version 3, which recomputes nothing. That fix was reverted, and the form is a known issue.

The fifth was reverted for the same reason: a tester saw a literal from 0.1.0 change from -04 to -05 in a generated column, and a check can cast text.
What remains cannot make an index, check or generated column stale. The first three need a join, a subquery or an aggregate, which those cannot contain.
The cast from `time` keeps its fix, since it already depends on the current date.

A view that groups by the left column is accepted, so PostgreSQL refuses its dump with 42803 (`using_view_dump_fails_in_postgresql.py`, no regression).
That is a known issue: refusing the view would stop the dumps of earlier releases from restoring into Quorate.

**Cost.** A view still gives the left value. A new query that selects such a merged column and groups by the left one gets 42803, as in PostgreSQL.

**Later.** [Cluster version 4](../cluster-version-4.md) corrects the remaining forms. Tests: `type-resolution.sql`, `Version4MigrationTest`.
