# Differential testing against PostgreSQL

- Area: Testing and reviews
- Decision: Statements from a typed grammar are compared with PostgreSQL
- Measured: After the fixes, one difference in 100,000 expressions

## Problem

The promise is PostgreSQL's results and SQLSTATEs, and most of the rules (the scale of a quotient,
the offset of a repeated hour, which statement waits for which) are written only in its source.
Examples written by the author of the code test what the author already knew.

## Options

| Option | Verdict |
|---|---|
| SQLancer | Not on Maven Central, and its oracles check self-consistency, not agreement |
| A generator written as Java classes | Each new construct needs code |
| **A grammar file, typed by symbol, with a 60-line interpreter** | A new construct is one alternative on one line |

All generated tables have the same column names and differ in types, keys, constraints and indexes.
That lets queries be plain grammar too; the only context is the set of aliases in scope.

## What had to be excluded, and why

The first expression grammar compared every result exactly. After the real bugs were fixed, most of
the remaining differences were the order of evaluation: PostgreSQL folds `f(NULL, stable_call())` to
null without making the call, and reports whichever of two errors it folds first. So errors are now
compared exactly on unnested expressions; a nested one is skipped if PostgreSQL raises a data
exception, or returns null where Quorate raises one. Expressions in queries cannot fail at all, because
the plan decides which rows reach them.

Some inputs were removed from the grammar because PostgreSQL's behavior is not worth copying:
`'1day2h'::interval` and `'19990108T040506'::time` are errors there, `'2024-01'::time` is 20:24,
`trunc('1')` is ambiguous only because `trunc(macaddr)` exists, and `to_char(0, '.999')` overflows.

For schedules, a fixed sleep cannot tell "waits" from "slow". PostgreSQL's `pg_blocking_pids` decides
instead, and Quorate must then wait exactly where PostgreSQL does. Only one statement waits at a time,
so the outcome is deterministic; deadlocks and queue order are left to the lock manager's tests.

## Findings

| Workload | Found | Result |
|---|---|---|
| Expressions | `interval '1' minute` was one second. The parser passed PostgreSQL's field mask where the type expected a precision; each side was right by its own convention | Fixed |
| | `(a[1:2])[1]` was bound as `a[1:2][1]`, because the syntax tree lost the parentheses | Fixed |
| | A jsonb subscript is a path step, not `->`: `'[1,2]'::jsonb['1']` is 2 | Fixed |
| | After an empty match, RE2/J advances one UTF-16 unit, so splitting on `''` cut an emoji in two | Fixed |
| | `avg(float8)` overflow, a zone field of an infinite date, `'epoch'::time`, line breaks in `json_agg`, `TH` and `RN` on overflow, the binary form of an infinite numeric | Fixed |
| Statements | No wrong answer. Grouping sets were missing, and a whole row has the type `record` | Added; documented |
| Schedules | `READ COMMITTED` locked absent keys, so an `UPDATE` of no rows blocked an `INSERT` | Fixed |
| | `ROLLBACK TO SAVEPOINT` kept row locks | Fixed |
| | `ON CONFLICT DO NOTHING` does not wait for an update of the existing row | Documented |

The schedules' histories were 60 steps long and hard to read. A throwaway matrix of 20 statements
in an open transaction against 18 with a 40 ms `lock_timeout` isolated every cause in one run.

Numeric division, roots, powers and logarithms, written from the scale rules alone, matched to
the last digit from the first run. That was where differences had been expected.

## Runs after the fixes

On one node, with new seeds unless noted:

| Workload | Seeds | Differences |
|---|---|---|
| Expressions | 200 (100,000 statements) | 1: an error in a field of a row comparison that PostgreSQL never evaluates |
| Stored values | 30 | 0 |
| Statements | 120 | 0 |
| Statements, with views, bulk inserts and more DDL added | 73 | Only the type of a whole row |
| Schedules | 50 (85 waits; the first seeds again, with the documented cases taken out of the grammar) | 0 |

## Independent check of parallel plans, bulk writes and the newer SQL

The generated tables have under 130 rows, so by default they seldom reach a parallel plan. These runs used three
nodes, through the coordinator and both followers.

| Workload | Size | Differences |
|---|---|---|
| Expressions, stored values and statements | 100 new seeds | 1: PostgreSQL did not capitalize `é` in `initcap(convert_from(...))` |
| Stored values and statements with `force_custom_plan` and `parallel_setup_cost = 1` | 100 seeds | 0 |
| Statements on tables of up to 6,000 rows, some temporary, some with `work_mem = '64kB'` | 80 seeds | 0; PostgreSQL timed out twice |
| Schedules | 300 seeds | PostgreSQL waited in `FOR KEY SHARE SKIP LOCKED`, which is now documented. 0 without `NOWAIT` or `SKIP LOCKED` at that strength |
| Random Parse, Bind, Describe and Execute sequences with DDL and savepoints | 150 seeds | 21, each another SQLSTATE for a statement that fails in both: a table in an empty `pg_temp`, or Bind after a failed Parse |
| 74 variants of a CSV file, each with six sets of `COPY` options | | 1: `HEADER MATCH` accepted empty input. Fixed |
| Concurrent clients with invariants: deferrable keys, `MERGE`, write skew and sums through parallel scans, ascending keys, rewrites beside writers | 10 to 30 s each | No violation |

Written cases and reading the code found four more:

| Defect | Cause |
|---|---|
| A large `COPY` could undo a concurrent `REVOKE` on its table | A long statement's snapshot catches up past schema changes that do not alter its tables. Taking the schema lock then compared only the last step, so the load would store its old table definition. The lock now compares with the version that the statement was planned for |
| A large index build on a temporary table got 40001 | It holds no schema lock, and its loader treated any schema change as a conflict. It appeared only because a fuzzer ran DDL on the same cluster |
| `ON CONFLICT (column)` needed no `SELECT` privilege | The conflict target is not bound as a read |
| An autocommit statement held its session-level advisory lock twice, so one unlock left it locked | The transaction forbids a rerun after such a lock, but the session then retries on 40001. The failed try now gives its locks back. Not retrying would have left a job queue with an error and a lock that it does not know of |
