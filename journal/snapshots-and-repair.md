# Snapshots, backups and repair

- Area: Operations and security
- Decision: A snapshot or backup is the files of a RocksDB checkpoint
- Measured: A 77 MiB checkpoint transfers in 0.74-1.03 s

## Problem

A node that is empty, damaged or further behind than the retained log needs a copy of the rows, under
load. A backup needs the same copy somewhere else.

## What to copy

1. **Rows through an iterator.** The receiver would write and compact everything again, and the
   sender would hold a RocksDB snapshot for the whole transfer. Not built.
2. **The files of a RocksDB checkpoint.** Hard links make it instant, the copy is sequential and
   already compressed, and installing it is one rename. Chosen.

A checkpoint holds no undecided transaction, so the log resumes at the first event of the oldest
one, not at the applied LSN. A restore has no log: it moves the checkpoint's position past those
transactions, into a later term, which aborts them.

The rate limit, 256 MiB/s, is about five times the log's estimated rate at 40,000 transactions a
second; it was not tuned. The one measurement so far is not a benchmark: at a load average near 70
on 32 cores, with TLS and the ledger running, a wiped node received and installed its rows, 150 to
220 MB, in 4.7 s, and no election took place.

In a later run, with 200,000 shipments (a 77 MiB checkpoint), 500 transactions a second and a load
average of about 35, four transfers took 0.74 to 1.03 s. A fifth had its sender paused midway. As
first written, the receiver would have waited 60 s for the silent sender and refused the new
coordinator meanwhile; now a new transfer closes the previous one, and the node was ready 2.0 s after
the pause.

A transfer is not resumable. At 2 TB it takes over two hours, so that is the first thing to add for
unreliable networks: table files are immutable, and a receiver could list the ones it has. That was
[added later](rejoin.md).

## Where to verify

The first version checked the table files' block checksums on the receiver. That keeps damage from
spreading, but the sender never learns of it, and would offer the same file for ever. Now the sender
checks each file just before it sends it, and rebuilds its own rows if one fails. A CRC32C of each
file covers the transit.

## Backups through SQL

The backup command could have joined the peer network, or asked a node to write to its own disk. The
first hands the cluster secret to the backup host, and the second leaves the copy on the machine
that it should outlive. It reads the same archive in chunks through a SQL function instead, which
needs only the SQL port and a superuser.

## Full disks and damaged rows

After a failed write, the row store's state in memory is unknown, and after a failed sync, so is the
page cache's. Resuming in place would need a recovery path for each case. There is already one path
that handles them all, the start of a node, so a node closes its replica and opens it again inside
the same process: when there is space, or with its rows moved away. Any other failure halts.

Five nodes on one 1.5 GB file system, which was then filled: 21 inserts of 1,000 rows were
acknowledged before the first flush failed, and every node then reported "waiting for disk space".
Within 6 s of deleting the filler all five were ready, with exactly 21,000 rows and equal checksums.

Damaged files are moved to `quarantine/`, not deleted. If the same defect hit every node, deleting
would destroy the last copy. A disk that is over half full then had no room for the snapshot, so the rows there are now deleted file by file
when under 256 MiB is free. That happens only while a current peer is sending verified files, and only if the whole snapshot will fit.
