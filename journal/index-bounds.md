# Index bounds

- Area: SQL
- Decision: `ImpliedBounds` derives every bound that a condition does not state, and the condition stays a filter. A row comparison limits the key of one span.
- Measured: 23 selective queries over 20,000 rows read at most twice PostgreSQL 15's rows plus five (`RowsReadIT`).

## Problem

Independent testers (models) found ordinary queries that scanned a table of 200,000 rows: keyset pages, a `timestamp` column against `now()`,
an `OR` of two prefixes, `IS FALSE`, `max` over a `UNION ALL`, and others. Bounds came only from a comparison whose operand was the key itself, and
from `LIKE`, but not within an `OR`. No test noticed, because `EXPLAIN ANALYZE` counted only the rows that passed a scan's filter.

## Comparisons across types

The binder casts the column: `expires_at::timestamptz < now()`.

| Option | Result |
|---|---|
| Cast the value instead | Wrong: `id < 2.5` is not `id < 3::int` for every operator, and a local time that a zone skips has the same instant as one an hour later |
| Operators for each pair of types, as in PostgreSQL | They change how stored expressions bind, and the index would still need a key of its own type |
| **Inverse limits (`CastInverse`), with the comparison as a filter** | A bound may be too wide, never too narrow. It also serves pairs that PostgreSQL scans for, such as `int` against `numeric` |

`timestamp` to `timestamptz` is not monotonic. A fixed margin of a day would read a day of rows in vain, so a limit takes the zone's offsets near its instant:
it is exact, except within an hour of a transition to or from summer time. A list is not served where any number of values have one cast: `bigint` or `numeric`
against floats, and `varchar` against `char`.

## Keyset pages

`(a, b) > (x, y)` is bound as `a >= x AND (a > x OR b > y)`.

| Option | Result |
|---|---|
| A union of the ranges `a > x` and `a = x AND b > y` | Not built: under a `LIMIT` it costs one more seek, so it loses to the single range, and two row comparisons need a cross product |
| A node for row comparisons | Not built: it would miss the forms that applications write out |
| **Recognize the expansion, and intersect the span with the key `(x, y)`** | One seek. It also serves `a > x OR (a = x AND b > y)`, and a second limit on one column |

A row limit stops at a column whose direction differs.

## The other causes

| Query | Cause | Fix |
|---|---|---|
| A correlated `max` by an enum | A hash table was compared with a whole index range, as if the first row might come late | The row goal counts if the index enforces every equality |
| `max` over `UNION ALL` | Only a table was tried in order | Also views and unions of tables |
| `row_number() <= 40` | The filter read on | `TakeWhile`, if one partition is left |
| `IS NOT NULL` | The range was not measured | It is |
| A lookup after a load in the same transaction | Estimates had only stored rows | A sample of 512 of the transaction's writes. Counting them in their ordered index would take linear time |

A wrong guess: deriving bounds from `~`, `starts_with` and `coalesce` would be enough. Their literals had become parameters of a cached plan, which scanned
until its budget ended and only then got a custom plan: 4 to 7 ms against 0.4 to 1.5 for the control, on a busy host. Those literals now stay in the template, as `LIKE` patterns do.
A pattern in a bound parameter still has that cost.
