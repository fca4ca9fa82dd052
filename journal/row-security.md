# Row-level security, column privileges and updatable views

- Area: SQL
- Decision: A policy's conditions are hidden views, bound behind a barrier; one `WriteTarget` resolves views, privileges and policies for every write
- Measured: A policy on every ledger table costs 2.5 to 8.3% of the throughput, and 7% more CPU on the session's node

## Problem

A warehouse could not be confined to its own rows. A table with row-level security enabled refused every statement
with 42501, and a view could only be read.

## How a policy is stored

| Option | Verdict |
|---|---|
| An expression of the table, like a CHECK | Those cannot have subqueries, and most real policies look up a membership table |
| A new kind of stored text | Renames, dependencies, enum labels and printing would each need new code |
| **`SELECT FROM table WHERE condition`, as a view without a name** | Chosen. Views already have all of that |

The price is that a policy cannot involve a temporary table.

## How it is applied

A scan becomes `Barrier(Filter(scan))`, with the [barrier of views](security-barriers.md). Plans are cached by role,
catalog version and `row_security`. A setting is read at execution, so one plan serves all tenants.

PostgreSQL rewrites a statement once for each view, and then adds the policies. Here `ViewStack` binds the views over one row of the
table, so UPDATE, DELETE, INSERT and upserts keep their planners. SELECT policies apply to a write only if it reads a column of its target.
`ColumnReads` finds that out while it checks column privileges, so the target's rows are bound last.

`RowGuard` checks new rows in `TableWriter`, after BEFORE triggers and generated columns and before constraints.
COPY FROM is refused as in PostgreSQL, and a subscription runs as a superuser, so neither bulk loads nor replication meet a policy.

## Where PostgreSQL's behavior was not copied

- `ON CONFLICT DO UPDATE ... WHERE` evaluates its condition on a hidden row, so `WHERE note::int > 0` quotes the note. Here the policy comes first.
- `ON CONFLICT DO UPDATE` on a `security_barrier` view reads and changes a row that the view hides. Here it gets 42501. A plain view behaves as in PostgreSQL, since applications revive soft-deleted rows that way.
- A view's default writes a column without a privilege check, and any role can create a view.
- A prepared statement kept its policies after `ALTER ROLE ... BYPASSRLS` in another session. Here every change of a role invalidates plans.
- Adding a foreign key to a table with `FORCE ROW LEVEL SECURITY` validated only the rows that its owner could see.

## Cost

Each of six tables got `tenant_id = current_setting('app.tenant')::integer`, and the control role has `BYPASSRLS`. All plans keep their
index scans. Both roles commit 99.7% of their statements from the access log, so the coordinator evaluates almost no policy.
Nodes and pgbench shared four cores of a host with a load average of 30, where identical runs differed by up to 30%.

| Method | With policies | Without |
|---|---|---|
| Five nodes, four pairs of 20 s just after the start: writes a second | 637, 747, 742, 865 | 760, 880, 901, 858 |
| Three warm nodes, ten pairs of 6 s: writes a second | 1,869 (1,488 to 2,210) | 1,986 (1,667 to 2,259) |
| Both roles at once on two followers, swapped six times: transactions a second | 1,001 | 1,007 |
| The same: the follower's CPU for a transaction | 1,087 µs | 1,013 µs |

Only the last method exposes both roles to the same noise. In a profile, the policies were about 5% of a follower's Java samples:
reading and casting the setting in each statement, and a separate `LockRows` step, because a filtered row must not be locked.

With 4 cores for each node and clients on the followers (0ddd748c, four pairs of 8 s), policies gave 14,724, 14,996, 15,163 and 16,428 writes a second, against 16,062, 15,848, 15,553 and 17,326.

## Tests as a tenant

An ordinary role ran about 110 statements against a policy, a partitioned table with one, column privileges, and views with a barrier or an invoker: failing casts and functions in conditions,
joins, aggregates, windows, upserts, MERGE, COPY, cursors and copies of the table. It also searched every catalog view, and every function of one OID, for another database's names and values.
Only the upsert through a barrier view showed a hidden row. After its fix, the same statements on a follower showed none.
Neither did a transaction there whose row, policy or privilege changed before its write.

## Random tests

`routines.grammar` found no difference in 160 seeds, after one change. A statement trigger that replaces a row trigger of a partitioned table
leaves that trigger's copies on the partitions in PostgreSQL, where they keep firing. Here they are dropped.
