# Point-in-time recovery

- Area: Operations and security
- Decision: A client archives committed events, and incremental backups use hard links
- Measured: 308 MB of log in a 57 MB archive, for 34 ms of CPU each MB

## Problem

After a wrong `DELETE`, all five replicas agree on the damage within milliseconds, and the only other copy was the last full
backup. At 2 TB that is a day old, and takes hours to make.

The runs below were on a 32-core machine at a load average near 100. Only counts and CPU times mean much.

## Who writes the archive

1. **Each node, to its own disk or a shared mount.** It needs an election of the writer and fencing on the mount, a stalled mount
   would sit inside a node, and a local copy dies with its machine. Not built.
2. **A learner that never trims.** It needs the cluster secret and 2 TB of rows. Not built.
3. **A client that reads committed events through SQL**, as `quorate backup` reads rows. Chosen. A committed event is the
   same on every node, so a failover needs no timelines: the client asks any node for the next LSN.

## No gap

A hold on the source alone is lost with the source, and the other nodes have 28 s of log. So the archiver commits its synced
position to a reserved key every 2 s, and every node holds its log from there. The key is in the rows, so it survives restarts and
snapshots with no peer message of its own. The hold yields to the log's size limit: a dead archiver must not stop the ledger.
Then the archiver says so and exits, and never skips events.

There is one position. With named positions, as PostgreSQL's slots are, a forgotten one fills half of each disk; a second copy is
better made from the directory.

## Time

Events had no time, and the commit path was to pay nothing for one.

| Option | Cost | Result |
|---|---|---|
| The archiver's clock at arrival | None | Hours late after an outage of the archiver |
| A time record every 10 to 100 ms, from a thread | 10 to 100 commits a second | `INSERT; SELECT now(); DELETE` has no right rounding: one way loses the insert, the other keeps the delete |
| A thread that samples the last commit each millisecond | 1,000 wake-ups a second | Still inexact, and a failover loses the samples |
| 8 bytes in each commit record, only while there is an archive (chosen) | 40 to 47 ns in a loop, outside the commit mutex | Exact |

Only the last was built, and from cluster version 4 it is always on, for [disaster recovery](disaster-recovery.md). It is 0.05% of a core at 12,000 commits a
second, and 0.6% of the ledger's log. The time is taken after the client sent `COMMIT` and before it gets the reply, so
stopping at the first later time keeps every commit acknowledged before the target, and none sent after it.

A restore refuses a time that it cannot prove: one with no later commit in the archive, or with no timed commit between the
backup and the target. The position reports are commits, so an idle cluster has such proof within seconds.

## Files

Events already have a checksum and an LSN, so a file is only gzip members of them, and `zcat` reads it. Closed segments, as
PostgreSQL archives them, would delay the last commits or make a file each second; a file is appended to instead. A manifest
names the last synced LSN, since a lost last file otherwise looks like the end. A new run starts a new file, so nothing is
ever truncated. The JDK's deflate at its fastest level needs no dependency; zstd was not tried.

## Incremental backups

1. **A chain of deltas.** One damaged or deleted link loses all later backups, and a restore must find them all. Not built.
2. **Hard links to the files of the previous backup.** Each backup stays complete, in the format that it had. The rebuild's
   [file listing](rejoin.md) decides what is shared. Chosen.

Replicas compact independently, so the source must be the same node. The gain depends on compaction, not on the rows that changed.
On a 45 MB store under load, a backup three minutes after its base shared nothing, and one 15 s later shared 47 of 55 MB. A store
with cold levels should share most; none was measured.

## Finding the mistake

The log has keys, not statements, and a key has a storage ID, not a name. Decoding the catalog's history would need a backup and the SQL
engine for a listing. The archiver saves `pg_class.relfilenode` instead, whenever the schema version has changed. `TRUNCATE` and
`DROP` log one range deletion, so by counts they were the smallest transactions; they rank first.

## Results

Five nodes ran 230,000 ledger writes in 105 s. The coordinator was killed twice, and the archiver's source paused for 14 s. Then
350,342 ledger entries were deleted.

| | |
|---|---|
| Log, and its archive | 308 MB, 57 MB. The ledger's text compresses well |
| Archiver's CPU, its start included | 10.4 s, or 34 ms for each MB of log |
| `archive list --largest` over all of it | 6.9 s of CPU. The `DELETE` was the first after a later `TRUNCATE` and `DROP` |
| Restore over 156,000 events | 14.5 s of CPU |
| Restored from the first backup, and from an incremental one | Exactly 350,342 entries, and the ledger's invariants hold |

Catching up on 212 MB took 3.7 s of CPU on the archiver's one thread, about two thirds of which `gzip -1` takes by itself.
That is 57 MB a second, three times the log at 12,000 writes a second, so compression was not made parallel.

In a second run, with `--log-retention 1`, each node was killed in turn, one of them wiped, the archiver killed five times, and
then all nodes at once. The archive had no gap, and the restored ledger had the live one's counts and sums. A backup four
minutes after its base again shared nothing.

The first test of the hold could not fail: a node trims in steps, and a few rows never filled one. It was noticed only because the
trim after the release never came. It now pads the log, and fails when the hold is removed.
