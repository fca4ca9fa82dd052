# Log format and sync strategy

- Area: Storage
- Decision: Checksummed frames in recycled, zero-filled segments
- Measured: Median write and sync from 801-879 µs to 368-446

## Problem

Every commit waits for one write and one sync on three of five disks, so the cost of that pair sets
the floor of commit latency, and its CPU time is paid five times. The format must also tell a torn
tail, which is safe to cut, from damage to events that the node acknowledged, which is not.

## How to write and sync

Five threads, one file each, 1,000 writes of 12,000 bytes with `fdatasync` after each. ext4 on a
virtual disk, Linux 7.3, load average under 3. Three rounds with the modes alternating; each cell is
the range over the rounds.

| File | p50, µs | p99, µs | CPU per write, µs |
|---|---|---|---|
| Grown by each write | 801-879 | 1,488-1,735 | 243-259 |
| `fallocate` | 680-792 | 1,363-1,597 | 186-211 |
| Filled with zeros, pages cached | 387-417 | 765-854 | 97-101 |
| Filled with zeros, pages not cached | 522-596 | 967-1,073 | 125-162 |
| The same, each write padded to a page boundary | 368-446 | 744-869 | 96-114 |
| Filled with zeros, `O_DIRECT` and `O_DSYNC` | 379-413 | 788-836 | 74-83 |

- `fallocate` gains little: the first write to an unwritten extent changes metadata, and the sync
  waits for the file system's journal. Real zeros halve the latency.
- A recycled segment is usually no longer cached, and a write that ends inside a page makes the
  kernel read that page first. Padding the write with zeros removes that 150 µs. The next frame
  overwrites the padding.
- Direct I/O has the same latency and saves about 20 µs of CPU a sync, 4% of a core at 2,000 syncs a
  second. It was not taken: the applier and laggards would then read recent events from the disk and
  not from the page cache, and some file systems refuse the flag.

Chosen: 16 MiB segments of zeros, prepared and recycled by a background thread; padded buffered
writes; `fdatasync`.

## Torn tail or corruption

A valid event after an invalid one proves nothing, because one unsynced write can reach the disk out
of order. Options considered:

1. A separate file with the synced position. It costs a second sync for each commit.
2. Event identities stored apart from payloads. It costs a second write for each commit.
3. Frames. Each write is one frame with one checksum, and the next is written only after the sync.
   So the start of any later frame proves that the invalid one was synced. This costs 28 bytes.

Frames were chosen. Each starts with the segment's random 64-bit nonce, which recovery searches for,
which row data cannot imitate, and which invalidates the old contents of a recycled file. The last
frame has no successor, so an idle writer and a clean shutdown add an empty frame. In the remaining
window, damage looks like a disk that was rolled back by one frame, and the high-water mark or the
recovery protocol catches that.

## Truncation

Cutting a file in place takes several steps (rewrite the split frame, erase what follows, delete
later files), and a crash between them can revive events. Here a truncation starts a new segment
whose header says "I continue after LSN n, of term t", and that supersedes whatever earlier segments
hold beyond n. It is one write within one sector, and installing a snapshot uses the same write. It
wastes the rest of one segment, once for each failover or restart.

The first sketch named each file after its first LSN. That puts a rename and a directory sync, and
so a journal commit, on the commit path at each new segment. Files are numbered in advance instead.

## Cost at startup

A node checks every frame of its retained log, then decodes every event for the protocol's index.
For the default 512 MiB, 3.0 million events in the page cache, the first pass took 0.55 to 0.64 s and
the second 1.06 to 1.34 s, over three runs in a new JVM at a load average of 28. Skipping the part
that the rows no longer need would save most of that, but would leave its damage to be found by a
laggard. It was [done later](rejoin.md#reading-a-long-log), when the log could cover an hour.
