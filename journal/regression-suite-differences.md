# Fix the regression suite's wrong values, and keep its harmless differences

- Area: SQL
- Decision: Fix each silent difference from PostgreSQL's regression suite that changes a row, value or count. Keep unspecified orders, equivalent printed definitions, and input that has one meaning
- Measured: Of 27,527 statements, 85.3% have PostgreSQL's result and 152 differ silently, against 54.6% and 265 on c8213dc3

## Problem

We sent each statement of 101 files of PostgreSQL 15.18's `src/test/regress` to PostgreSQL and to a follower of three nodes.
A second PostgreSQL server rolled back what Quorate refused. A silent difference is a success whose result neither server gave.
Nobody knew which of the 265 were wrong answers. The classes below are model-labelled.

## The first classification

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

## After functions, triggers, partitions and row security

These features let 8,000 more statements run, and the silent differences rose from 200 to 266. The last column counts those at statements
that had none on c8213dc3, where they failed. The classes are model-labelled.

| Class | c8213dc3 | With the features | Now | New | Why it remains |
|---|---|---|---|---|---|
| Ties in a sort, or a window without a total order | 36 | 41 | 41 | 6 | Unspecified |
| Accepted, where PostgreSQL gives an error, and the consequences | 53 | 48 | 24 | 0 | The input has one meaning |
| Storage in catalogs | 78 | 32 | 26 | 12 | Internal. The new ones: `attmissingval` 3, internal triggers and foreign key rows of partitions 3, file nodes and the comments that PostgreSQL loses in a rewrite 3, names of array types 2, a node tree 1 |
| `pg_locks` during DDL | 0 | 18 | 10 | 10 | Only the rows of indexes and TOAST tables are missing. Those of tables agree |
| Printed views and indexes | 75 | 77 | 17 | 0 | [Equivalent](printed-definitions.md) |
| `EXPLAIN`, called by a function | 0 | 15 | 15 | 15 | Plan text |
| Flags such as `CLUSTER ON`, and default privileges on types | 16 | 16 | 11 | 0 | True here |
| After a refused statement that the second server did not undo | 7 | 7 | 8 | 2 | The error was not silent. The new ones follow a backward move without `SCROLL`, and a read of `xmin` |
| Printed `BEGIN ATOMIC` and `RETURN` bodies | 0 | 6 | 0 | 0 | |
| A moving aggregate whose two forms disagree on purpose | 0 | 4 | 0 | 0 | |
| Calls of a volatile function in `ROWS FROM` | 0 | 2 | 0 | 0 | |
| All | 265 | 266 | 152 | 45 | |

We first kept 75 new ones as harmless. That was wrong for 30, since a program could see each in rows or errors. What each change removed:

| Change | New differences | Choice |
|---|---|---|
| `pg_locks` has transaction IDs, and a view's options take `ACCESS EXCLUSIVE` | 8 | Rows for indexes would show locks that block nothing, so there are none |
| Bodies that read no relation are printed from their bound tree | 6 | The others keep their text, because the printer has no DML |
| A partition without a replica identity refuses the statement | 5 | Only if no condition can prune it. Imitating PostgreSQL's pruning could refuse a valid statement |
| Windows use the moving form of an aggregate | 4 | Its functions must now exist, so an unsupported one gets 0A000 |
| A volatile function of `ROWS FROM` keeps its rows | 2 | They spill like other cached rows |
| 0A000 for a field's new type under `ROW(...)::type` | 2 | For a `CHECK`, PostgreSQL accepts the change and then fails each write. We refuse the change |
| 0A000 for a group that PostgreSQL can neither hash nor sort | 2 | Our result was right, so views keep it |
| `UNLOGGED` is stored, with its rules for publications and foreign keys | 1 | Without the second rule, PostgreSQL could not restore a dump |

With PostgreSQL's result, of all statements, including those that need rules or inheritance: `plpgsql` 97.4%, `triggers` 87.3%, `domain` 99.3%.

**Protected rows.** In `rowsecurity`, `privileges` and `updatable_views`, every statement that succeeds here returns and changes what PostgreSQL does without
the refused statements, except for four queries of catalogs or `aclitem` input. Refused inheritance makes later statements of two of these files use the wrong tables,
so we ran them again with plain tables in its place. That gave 96.4% for `rowsecurity` and 87.4% for `updatable_views`, and no further difference.

**Other files.** PL/pgSQL's own 13 test files and 31 more of the suite showed no wrong row of a table. They have five more accepted errors in PL/pgSQL, such as a record
whose field changes its type between calls, and a `ROLLBACK` inside a loop over `UPDATE ... RETURNING`.

## Options

- **Reject everything that PostgreSQL rejects.** It would stop stored views and working programs, and no result would become right.
  We did it for uncommitted enum labels and JSON escapes, where a program tested here would otherwise fail on PostgreSQL.
- **Apply the new errors to stored expressions, after a migration.** A row with an unpaired surrogate under an index on `body ->> 'id'`
  would then have no computable key. Stored expressions keep accepting such input instead, so it needs no migration.

## Wrong guesses

- The enum difference looked like mere numbering. PostgreSQL renumbers because `float4` runs out, and our doubles were rounded to it.
- Once `has_sequence_privilege` rejected tables, `information_schema.sequences` failed: its condition was tested on `pg_class` before the join.
