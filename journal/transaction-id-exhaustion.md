# Ending a term before its transaction IDs run out

- Area: Replication and failover
- Decision: A switchover at three quarters of a term's IDs, and a resignation at seven eighths
- Measured: Only in the simulator: one new term, with one voter or five

## Problem

An ID is a term and a 40-bit counter. At 120,000 IDs a second, a term uses them up in 106 days. Every reservation then threw, while the coordinator
looked healthy and so was never replaced.

## Options

| Option | Result |
|---|---|
| A wider counter | Changes every stored ID and leaves fewer terms. Not built |
| A switchover alone | Fails no transaction, but needs another ready voter, cluster version 4 and a moment without open transactions |
| A resignation alone | Always possible, but costs a failover |
| Both, in that order | Chosen. At that rate the switchover has 13 days to succeed, and 13 more are left after the resignation |

The protocol reads the counter from the commit records that it appends, so the transaction layer needs no new call. IDs that log nothing show in the
hourly retention mark, which takes a new ID. Abort records do not count, because resolving an outcome logs one for any ID of the term.

`TransactionIdExhaustionTest` has the cases.
