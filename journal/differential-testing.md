# Differential testing against PostgreSQL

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
