# Rejoining at any size

- Area: Replication and failover
- Decision: The log is held for an absent member, and a rebuild reuses files
- Measured: After ten minutes down, ready in 46 s with no snapshot

## Problem

At 12,000 writes a second the log grows by about 19 MB a second. A node that was down had 512 MiB of it, or 28 s, so
every reboot needed a snapshot. A snapshot of 2 TB takes 7,450 s at 256 MiB/s, and the log grows by 142 GB meanwhile.
The cap of 16 GiB overtook it, and the transfer, which could not resume, started again for ever. It also came from the
coordinator, the busiest node.

All timings below are from a 32-core machine at a load average of 90 to 125. Only counts and CPU times mean much.

## How much log to keep

1. **Always an hour, or a share of the disk.** Every node would grow its log for the first hour, so every short run
   would write each segment twice, as zeros and as events. Five nodes on one disk would each take their share. Not built.
2. **A multiple of the rows' size.** A ledger of 100 MB under full load would still lose a node's log in seconds. Not built.
3. **Hold the log from where an absent member needs it**, as a replication slot does. A healthy cluster keeps 512 MiB
   and recycles its segments as before. Chosen.

Heartbeats already carried the laggards' LSN, so that a successor has their log, and the peer format did not change.
The hold ends after 90 minutes unless the log is still smaller than the rows; beyond both, a snapshot is cheaper.

Four cases would have lost the hold, and each has a test in `LogRetentionTest`:

- A new coordinator has never heard the absent node. Its stream inherits the LSN of the last heartbeat.
- A rebooted node has a new incarnation, and so a new stream whose first guess is the end of the log. It inherits too.
- The dead node is the former coordinator, whose own disk was in no follower's LSN. The held LSN now includes it.
- After a restart, a node's first event only serves as the base of its index. This one was found by the test; one more
  event is kept.

**The limit** is half of (free space + this log - a tenth of the rows). Then the log never exceeds the free space, and no
node needs to know who shares its disk: n logs settle at 1/(n + 1) of the space each. A limit that is a share of the
disk's size would need that knowledge.

**Growth** costs the zero fill. One writer appended 384 MB in frames of 64 KB, three times in each mode, alternating:

| Segments | Sync p50, µs | Sync p99, µs | Allocator's CPU, ms per MB |
|---|---|---|---|
| Recycled | 393, 398, 293 | 3,683, 2,879, 1,003 | 0.09, 0.07, 0.05 |
| New | 405, 326, 287 | 4,283, 2,111, 2,380 | 1.95, 0.82, 0.80 |

That is 2 to 4% of a core at 19 MB a second, and twice the log's disk writes, only while a member is absent.
[Unfilled segments](log-format.md) would double the sync latency instead. Compressing old segments into other files
would save disk and allow recycling, but needs a second format and more CPU than the zeros. Not built.

## Reading a long log

A start read the whole log twice, at 1.6 to 2.0 s for 512 MiB. With an hour of log, restarting a second node would have
taken four minutes. Segments before the replay LSN matter only to laggards, and a header has the term before its first
event. Where two consecutive headers agree on it, the segment is one run of one term and need not be read. Its first
reader indexes it, and finds any damage; the laggard then gets a snapshot. Log that the node has not applied is still read.

Each segment's index was a tree, and the segments a list that every read searched. They are now arrays and a tree.

Catching up on 384 MiB of idle ledger log, the CPU time for each MiB was:

| Coordinator's `log-reader` | Coordinator's `protocol` | Laggard's `protocol` | Laggard's `applier` |
|---|---|---|---|
| 1.1 ms | 2.7 ms | 4.9 ms | 9.6 ms |

The applier is the limit, at about 105 MiB a second, so no read-ahead was added. With one read of 1 MiB outstanding, a
commit waits behind at most one batch for each laggard.

## A rebuild that converges

1. **One checkpoint, and a log that outlasts it.** Simple, and enough if the disks have room for the log. A failure after
   two hours loses two hours.
2. **Key ranges from any source, each at its own LSN**, then a replay from the oldest. It loses nothing with its source.
   But the receiver rewrites and compacts every row, the rows are inconsistent until the replay ends, and it too needs the
   whole log. Not built.
3. **Repeated checkpoints that reuse files.** The receiver lists its table files, and the source sends only the others.
   That one step resumes after a broken connection or a restart of either side, and updates a checkpoint that the log
   limit has overtaken. The source keeps no state, and the receiver never holds more than one checkpoint. Chosen, with 1.

Files go oldest first, since those are the least likely to be compacted. A name and a size do not identify a file: numbers
recur on other nodes and on a restored disk. The fingerprint adds a hash of the last 8 KiB, which hold RocksDB's session ID.

Replicas compact independently, so a new source shares nothing. The receiver waits for a lost source for as long as
copying the staged files took, up to ten minutes, which covers a reboot.

The fetch outlives the coordinator's channel and reports its replay LSN to whoever coordinates, so a failover costs
nothing. It is installed only if the coordinator confirms that the log continues it, with an eighth of the limit to spare.
Installing first would have needed room for a second copy in the next round.

It does not converge if the log limit is below the log of one round, and compaction also rewrites files faster than they
are sent. Then `--snapshot-rate` or the free space must grow.

## Results

**Ten minutes down.** Five nodes, default options, 1,610 ledger writes a second. A follower was killed and its high-water
mark deleted. After nine minutes the coordinator was killed too, and restarted over 913 MiB of log in 7.8 s. After ten,
the follower had the log 34 s after its start and was ready at 46 s, with no snapshot. The ledger's checks and
`quorate verify` passed. The worst p99 of a second was 105 ms before the catch-up and 1.1 s during it, on a machine
where the starting JVM competed for cores; a backlog of 8.8 s followed while an unrelated disk test ran.

**The proportions of 2 TB.** 4 million shipments in 322 to 372 MiB, `--snapshot-rate 4`, and 193 writes a second, so that
the log grows at about a fourteenth of the transfer's rate. No transaction failed, and `verify` passed.

| `--max-log-size` | Events | Result |
|---|---|---|
| 80 MiB, as on a 3 TB disk | The receiver was killed at 151 MiB | It reused 77 MiB: files are 64 MiB or more, and a partial one is dropped |
| | The coordinator was killed at 201 MiB | The fetch went on |
| | The source was killed at 234 MiB | After 66 s it began again from another follower, and was ready 261 s after the wipe. The directory peaked at 427 MiB |
| 8 MiB, overtaken during the transfer | None | The second round reused 361 MiB and took 1.4 s. Ready after 107 s |

That run also had two write outages of 8 to 10 s, with three nodes down or rebuilding. The second was a defect: a
restarted node reported itself ready for a second before its snapshot began, so a rolling restart went on. A follower is
now ready only when its log is known to continue, and it is within 500,000 events.

## Unreadable sectors

RocksDB reports a failed read as an I/O error, as it does a failed write, and the node halted at every start. Its status
has no errno, so the text of the failed call tells them apart. In the log and the metadata, an unreadable page reads as
zeros and fails its checksum, so no second repair path exists. Such a segment is deleted instead of recycled.

## Files for each table

Table files were cut at each five-byte key prefix, so 6,000 empty tables made 12,000 files. RocksDB's Java interface has no
partitioner that looks at sizes, and a shorter prefix would only divide the count. The expected price of removing it was
more compaction; it had never been measured by itself. One node with `--memory 1g` loaded 4 million shipments and ran
1.15 million writes, once with each build, side by side:

| | Compaction's writes, load | In total | Compaction's CPU | Files |
|---|---|---|---|---|
| Cut at tables | 1,846 MB | 4,259 MB | 111 s | 53 |
| Not cut | 1,693 MB | 3,876 MB | 107 s | 9 |

So it was removed, and 3,000 tables now leave 4 files. This store was under 500 MB; one with more levels was not measured.
