# Fix the regression suite's wrong values, and keep its harmless differences

- Area: SQL
- Decision: Fix each silent difference from PostgreSQL's regression suite that changes a row, value or count. Keep unspecified orders, equivalent printed definitions, and input that has one meaning
- Measured: Of 27,527 statements, 200 differ silently, against 265 on c8213dc3. 55.0% have PostgreSQL's result, against 54.6%

## Problem

We sent each statement of 101 files of PostgreSQL 15.18's `src/test/regress` to PostgreSQL and to a follower of three nodes.
A second PostgreSQL server rolled back what Quorate refused. A silent difference is a success whose result neither server gave.
Nobody knew which of the 265 were wrong answers. The classes below are model-labelled.

## Classification

| Class | c8213dc3 | After | Verdict |
|---|---|---|---|
| Arrays of `int2vector` and `oidvector` were flattened | 14 | 0 | Wrong |
| Invalid dates and times were stored, and then read | 13 | 0 | Wrong |
| MSK in its skipped hour | 6 | 0 | Wrong |
| An `INSERT` with an invalid constant drew sequence values | 5 | 0 | Wrong |
| `has_column_privilege` of a missing column | 5 | 0 | Wrong |
| The column name of `pg_partition_ancestors` | 5 | 0 | Wrong |
| `VALUES (t.*)`; `current_schema` with `pg_temp` first | 2 | 0 | Wrong |
| `pg_get_ruledef` was NULL; `pg_shdepend` was empty | 2 | 2 | Wrong. What remains is layout, and default privileges on functions and types |
| A `FOR UPDATE` cursor returned a row that its transaction had since updated | 1 | 0 | Wrong |
| Accepted, where PostgreSQL gives an error | 45 | 31 | The rest have one meaning, or concern options without effect |
| Consequences of those | 5 | 5 | Right |
| Ties in a sort, or a window without a total order | 35 | 35 | Unspecified |
| Printed views and indexes | 63 | 64 | Equivalent. One more view can now be created |
| `information_schema` says that views are not updatable | 21 | 21 | True here |
| Storage and built-in objects in catalogs: TOAST, sizes, `UNLOGGED`, `CLUSTER ON`, `NO INHERIT`, foreign key triggers | 32 | 32 | True here |
| After a refused statement, or a backward fetch without `SCROLL` | 8 | 8 | The error was not silent |
| A whole row has the type `record` | 2 | 2 | The same value |

Two classes were checked by program. For 29 of the 31 window queries whose rows differ, some order of the input makes PostgreSQL
return Quorate's rows. The other two were read: they differ within ties. For 53 printed views, PostgreSQL planned Quorate's text:
34 plans equal that of its own view, and the lines that we read of the other 19 differ in aliases.

## Related wrong answers

The 265 understated the problem. 23 more files, and about 100 statements of our own near each class, found these, which are fixed too:

| Wrong answer | Effect |
|---|---|
| Generated names of expression indexes, of keys with `INCLUDE`, and of constraints whose name another table has | A migration's `DROP ... IF EXISTS` missed its object |
| `pg_settings.setting` had units | `setting::int` failed |
| `has_database_privilege` ignored grants, and `pg_has_role` its last argument | Wrong permission reports |
| Ties in `pg_enum.enumsortorder` after over 20 labels at one position | An undefined label order |
| An ungrouped fraction of `percentile_disc` | The last row's fraction was used |
| `'2026-03-04 h10'` was read as a zone; `make_timestamptz` took `pm` as one | Wrong instants |

## Options

- **Reject everything that PostgreSQL rejects.** It would stop stored views and working programs, and no result would become right.
  We did it for uncommitted enum labels and JSON escapes, where a program tested here would otherwise fail on PostgreSQL.
- **Apply the new errors to stored expressions, after a migration.** A row with an unpaired surrogate under an index on `body ->> 'id'`
  would then have no computable key. Stored expressions keep accepting such input instead, so it needs no migration.

## Wrong guesses

- The enum difference looked like mere numbering. PostgreSQL renumbers because `float4` runs out, and our doubles were rounded to it.
- Once `has_sequence_privilege` rejected tables, `information_schema.sequences` failed: its condition was tested on `pg_class` before the join.
