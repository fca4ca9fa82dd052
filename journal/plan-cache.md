# The plan cache and the cost of a write

- Area: SQL
- Decision: Statements and plans belong to the node
- Measured: A point `UPDATE` from 32-71 µs to 1.5-2.8

## Problem

The ledger needs about 370,000 statements a second from 34,000 connections. Parsing and planning a point
`UPDATE` takes 32 µs, ten times the budget, and a plan for each connection would not fit in memory.

## Decisions

- **Statements and plans belong to the node.** A statement is cached by its text and declared parameter
  types. It holds up to 16 plans, one for each combination of role, search path and time zone, and all
  for one catalog. Executing it compares two references. Nothing is ever invalidated: a schema change
  gives a new catalog, and old plans stop matching. Privileges are checked once, when planning.
- **Routing uses the text alone.** Classifying after binding would be exact, but binding needs a catalog,
  and on a follower that takes a quorum round. The price is that a view which locks or writes looks like a
  read.
- **An update plans for its columns.** It decodes only what the affected checks, indexes and foreign
  keys read, splices the new values into the stored bytes, and passes the changed columns to validation.
- **Plans with several tables expire.** The first version kept a plan until the schema changed. Nothing
  analyzes tables automatically, so a join planned on empty tables would have been kept for ever. A plan now
  lasts a thousand times as long as it took to make, between 2 and 60 s. This was found by reading, not
  by a measurement.

## Measured

One thread, an embedded database, eight statements a transaction, no commit. Ranges are the last five
of six rounds on a shared machine. "Direct" encodes the key and makes the same transaction calls by hand.

| Statement | Through SQL | Direct | Difference in a round |
|---|---|---|---|
| `UPDATE account SET balance = balance + $1 WHERE id = $2` | 1.5-2.8 µs | 0.9-2.0 µs | 0.6-1.1 µs |
| `INSERT INTO ledger_entry ...` | 3.2-4.5 µs | 2.4-4.9 µs | -0.4-1.6 µs |
| The same `UPDATE` with new literals, parsed and planned each time | 32-71 µs | | |
| The 5,000-row `UPDATE` | 8-15 ms | | |

The SQL layer is within about a microsecond of the transaction layer, so no further work went into it.

On five nodes, with eight pgbench clients at scale 20, TPC-B ran at 1,655 transactions a second, against
5,660 on one PostgreSQL node with `fsync` off (one run). That is a comparison of a durable quorum commit with
none, and says little about the executor.

## Plans across schema changes

With a partition added and dropped every two seconds, the ledger on four cores fell to 36-95% of its throughput. A profile at 800 writes a second showed planning at 4% of a node's CPU,
over half of it for statements on other tables, and the JIT compilers at 24% instead of 7%, since the planner had become hot. Locks, catalog copies and
replays were negligible: about 20 transactions were handed over for each rotation.

| Option | Why not, or why |
|---|---|
| Compare the IDs by which reads are validated | They omit lookups by other resolvers, such as a `regclass` literal's |
| Record every lookup, and repeat them after any change | A plan compiles foreign-key actions and partitions when it runs, with no record |
| Record every lookup in the catalog itself, and keep plans only across changes of tables that nothing refers to | Chosen. Any other change still ends every plan |

A plan that uses a user's routine is never kept. A walk of every data plan of the `sql` tests found no reference to a catalog, a resolver or a context.

The statements on the partitioned table itself need a new plan. The ledger's join takes 7 to 25 ms with 101 partitions, and every event loop made it at once: in a closed loop on 32 cores, each
second with a rotation had 15% less throughput and twice the p99. Charging partitions more work would move it to a worker, but a local transaction hands over instead, and its node would never get the plan.
Now one thread plans a statement whose last plan allocated over 512 KiB, and the others wait for up to 250 ms.

Trials of 12 s in one run of each, with `freight.sh` and `partitions.sh`. No warm-up had a schema change.

| Run | Plain | Partitioned, with rotation |
|---|---|---|
| 32 cores, closed loop of 256 clients, kept plans only: writes a second | 17,478, 17,237, 15,571 | 15,632, 16,457, 15,120 |
| Its p99, ms | 31, 32, 34 | 46, 41, 40 |
| 32 cores, 12,000 a second, kept plans only: p99, ms; with a kill | 18, 26, 20; 320 | 719, 791, 406; 447 |
| 16 cores of a busy host, 4,000 a second, both changes: p99, ms; with a kill | 226; 2,088 | 1,645, 979; 1,532 |

Throughput is within 10% on average, and the p99 is not kept. The second partitioned run was the machine's first, and lagged before any rotation. In the last, throughput halved at the first
rotation and the backlog took 25 s to end. The compilers' CPU halved in that time, so deoptimization of the paths that a schema change first takes is the likely cause; that was not confirmed, and a warm-up
with schema changes is untried. Neither change has been measured by itself.
