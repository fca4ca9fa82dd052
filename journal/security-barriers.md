# A view is a barrier for every role that cannot read its tables

- Area: SQL
- Decision: Only leakproof conditions pass a `Barrier` node, which a view gets from `security_barrier` or from its reader's privileges.
- Measured: No timings. `ViewBarrierTest` checks eight conditions on six kinds of view, and seven index plans.

## Problem

`SELECT * FROM tenant_rate WHERE note::int > 0` tested the cast before the view's `tenant_id = 1`, and the error quoted
another tenant's row. The migration guide recommended such views in place of policies, and `security_barrier` was refused.

## Options

| Option | Verdict |
|---|---|
| Test a view's conjuncts first | Not enough: a join, a subquery or `HAVING` hides rows after the scan |
| A security level on each conjunct, as PostgreSQL has for policies | It keeps the join order free, but every place that moves a conjunct must obey it |
| A barrier only with `security_barrier`, as PostgreSQL has for views | Existing views would keep leaking |
| **A barrier node, also where the reader lacks a privilege** | Chosen. One class decides what passes. A reader of the tables keeps the old plans |

The cost is that a barrier's joins are not reordered with the outer ones. An outer row's key still reaches its indexes.
A view that only projects its tables gets no barrier. A policy can be planned as `Barrier(Filter(scan))`.

## What passes

`Scalar.isLeakproofNode` is false unless a node or a function (`markLeakproof`) says otherwise. Three cases go beyond
the functions in the condition:

- **A view's computed column.** `n > 0` is leakproof, but the planner replaces `n` by `note::int`. Such slots do not pass.
- **An operand that reads no column.** In `note = 'guess' AND id = 1 / 0`, the error would confirm the guess. Keeping such
  a comparison above the barrier would cost `id = $1 + 1` its index, so the operand is evaluated once before the scan.
- **The recheck after a lock wait** at READ COMMITTED can load a version that the view hides. Conditions that are not
  leakproof are left to `FullRecheck`, which runs from the scan upward. The first version still leaked: it skipped a
  `NOT EXISTS`, as PostgreSQL's recheck does. Under a barrier that is now tested again.
