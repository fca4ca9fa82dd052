# Sorting, hashing and spilling

- Area: SQL
- Decision: Mapped hash tables, packed sort prefixes, and moving window frames
- Measured: A spilled join from 8.7-12.6 s to 4.5-5.3

## Problem

Sorts, groups and hash joins must work on more rows than fit in memory. A query that exhausts the
heap ends the node, and one that fills the disk stops its log.

All measurements are of a million rows with `work_mem` at 16 MB, old and new code alternating, on a
shared machine at load average about 32. Each query exercises one change.

## Hash joins

The usual answer, partitioning both sides, defers probes. That loses the outer order, which the
planner relies on, and cannot serve a correlated subquery, which needs its answer at once. So the
overflow is an index that is probed in place. Two million random probes:

| Overflow | ms |
|---|---|
| Rows sorted by key in blocks of 32, with the first keys in memory | 10,466, 12,649, 8,709 |
| A chained hash table in a mapped file | 5,334, 5,023, 4,461 |

The sorted form reused the sorter and looked like less code. But each probe made a system call and
decoded a whole block. The mapped table decodes one row, and its time goes to random loads. Its pages
belong to the kernel, which can evict them; a table larger than RAM would cost random reads, and that
case was not measured.

## Sorts

Runs are merged 64 at a time. Under a LIMIT the buffer is cut back whenever it doubles, and its last
row rejects later ones. Each comparison of boxed rows follows several pointers, so a prefix of the first
key and the row's position are now packed into a `long`, and only ties touch the rows.

| Sort | Comparator, ms | Packed prefix, ms |
|---|---|---|
| Text | 4,220, 3,255, 2,836 | 2,873, 2,215, 2,317 |
| Two integers, 33 ties for each prefix | 2,051, 1,392, 1,356 | 1,534, 1,647, 1,209 |

About 0.8 s of each is the scan. With many ties the gain is within the noise.

## Groups

Groups are hashed until the limit. Rows of later groups go to the sorter and are aggregated in order,
so no aggregate state is ever serialized. Aggregates that collect their input, or that have DISTINCT
or ORDER BY, always group by sorting, which holds one state at a time.

## Windows

A partition is read only as far as a call looks ahead, and spills like any list of rows. A moving
frame first restarted its aggregate for each row. Counts, and sums and averages of integers and
numerics, now remove the rows that leave. `sum(...) OVER (ROWS 100 PRECEDING)`:

| Frame | ms |
|---|---|
| Restarted | 9,380, 6,394, 7,500 |
| Rows removed | 869, 1,007, 924 |

Floats still restart, because subtraction would not give the same result.

## Limits

`work_mem` bounds one operator, so it does not protect the heap from many sessions or from a large
setting. Operators also draw from one pool, an eighth of the heap, and spill when it is empty. With
`work_mem` at 100 GB, a node with 1 GB sorted and grouped five million rows.

The same test killed the node with `ARRAY(SELECT ...)`, which limited its elements and not their
bytes. State that cannot spill is now charged to the pool, may overdraw it once, and then fails with
53200. Temporary files have no name, so a crash leaves none behind, and writing stops with 53100
when less than 1 GiB of the disk is free.
