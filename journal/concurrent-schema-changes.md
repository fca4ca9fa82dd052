# Concurrent schema changes

- Area: Catalog and schema changes
- Decision: Locks are derived from the changed records, and only commits share one lock
- Measured: An index build no longer blocks an unrelated TRUNCATE; 25 random histories equal their serial runs

## Problem

Every schema change held one lock until its transaction ended. An index build takes three hours for a billion rows, and during that time no partition
could be added or dropped. The index builds and large loads of a parallel `pg_restore` ran one at a time.

The lock did three jobs: it ordered the chain of catalog stamps, it protected whatever a statement had read from the catalog, and it proved
that no build was filling pending storage.

## Options

| Option | Result |
|---|---|
| Release the lock during long work, and take it again | Not built. An open transaction still blocks all DDL, and the builder's table lock deadlocks with the next holder |
| A shared mode for changes of tables, and the exclusive mode for the rest | Not built. Two migrations that each create a table and then a type deadlock on the upgrade |
| Locks by hand in each kind of statement | Not built. There are over 40 kinds, and a missed lock commits a catalog with a dangling reference |
| Locks from the difference between the old and the new record | Chosen |

A statement computes its change first, and locks afterwards. It then derives the same footprint for what others have committed since it began, and runs
again if the two conflict. A build locks before its long work. References are found in a record's JSON, as numbers and words, so a new kind of object needs
no code. Only the parts that differ count: otherwise an index on a table would wait for one on each table that it refers to.

The stamp and the change log are written just before the commit, as they were before, so no format changed. A lock for each pending storage ID does the third job.

## Wrong guesses

- **A change of privileges affects no dependent.** The owner is in the same record, and a sequence must have its table's owner. The random test found it in its second seed.
- **A statement that changes nothing needs no lock.** `COMMENT` with the same text committed after the table's drop, in 8 of 25 seeds.
- **The transaction can keep its catalog in memory.** A statement frame hides later writes, and a savepoint undoes them. So the number of the last edit is a key, as the records are.
- **DDL reads no system catalog.** Printing the sequence of a `serial` default recorded a read of the whole catalog, which made every such `CREATE TABLE` exclusive.

## Cost

A serializable transaction that reads a system catalog is invalidated by any schema change. Under the single lock, its first DDL statement made it safe. It now takes
the exclusive mode if no other schema change is open, and otherwise gets 40001 if that one commits first. PostgreSQL does not validate such reads at all.

Two transactions that change the same objects in opposite orders can deadlock, as in PostgreSQL. Two indexes of one table are still built one after the other, since they share a record.
