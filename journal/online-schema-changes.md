# Schema changes that do not stop writers

- Area: Catalog and schema changes
- Decision: Validation reads a fixed snapshot, and raising a limit takes no conflicting lock
- Measured: Under load, no failed transaction, and a longest outage of 93 ms

## Problem

Every `ALTER TABLE` action took the exclusive lock, which also fails each writing transaction that has read the table.
`VALIDATE CONSTRAINT` held it for a whole scan, and widening a `numeric` for a rewrite, as did widening a `varchar` that
has an expression index or a `USING` cast.

## Validation

Writers enforce a `NOT VALID` constraint, so one consistent snapshot after its creation decides whether it holds.

| Option | Result |
|---|---|
| The existing parallel sweep, under a weaker lock | Its snapshot moves between partitions. An orphan whose primary key changes is not rechecked by its writer, and could move behind the scan; a child that is deleted with its parent would be reported. Not built |
| Recheck each miss under row locks | Holds those locks until commit, scans a child without an index again, and still misses the moving orphan. Not built |
| A second snapshot that never moves, with the transaction's own writes (chosen) | One thread, no row locks. A frozen view keeps it readable without the history |

It still holds the schema lock, so other DDL waits for the scan.

## Adding the constraint

It must wait for open writers, but need not fail readers, so it takes `SHARE ROW EXCLUSIVE`. A foreign key locks the parent
first: writers usually insert in that order, and the transaction that closes a cycle is the one that gets 40P01. A writer
with the other order can still be that victim.

## Widening

A raised limit takes no lock that writers conflict with. Even a short one would queue them behind any idle transaction. Every
value that an open transaction has read or written is one of the new type, and a statement that began earlier applies the old
limit, as if the change had waited for it. A wider integer changes result types and arithmetic, so it keeps the exclusive lock.

## Trial

One run: five nodes on a host with a load average of 60 to 100 on 32 cores, 100,000 shipments, 300 ledger transactions a second
for 70 s. `manifest` was first made a `varchar`, and `amount` a `numeric`. No attempt was interrupted, no transaction failed, and the
longest write outage was 93 ms.

| Step, under load | Duration |
|---|---|
| Add a `CHECK`, then validate it | 65 ms, 302 ms |
| Add a foreign key, then validate it | 158 ms, 514 ms |
| Widen the `varchar`; the `numeric` | 38 ms; 30 ms |
| `ALTER ROLE ... SET`; `ALTER DATABASE ... SET` | 68 ms; 33 ms |
| Replace five certificates, and rotate the cluster secret in three passes | 18 s of scripted pauses |
