# Idempotency keys

- Area: Transactions
- Decision: A key is an ordinary write, under a prefix for each day of uptime
- Measured: Disk at 12,000 keys a second: from 1.4 TB to 340 GB, extrapolated

## Problem

A client that crashes before it learns its transaction ID cannot ask for the outcome. It needs to name the
transaction itself, and to have a second commit under that name refused. At 12,000 transactions a second,
a week is seven billion keys, so expiry must not cost a write for each.

## Decisions

**A key is an ordinary write.** It is present exactly if its transaction committed, so takeover, snapshots
and backups need nothing new. The claim is a function, not a setting: it waits for another holder and
fails before the transaction has done any work.

**The status query locks.** A snapshot read would say "not committed" while the commit of a crashed client
was still on its way. So the query runs on the coordinator and says "in progress" if the key is held.

| Expiry | Cost |
|---|---|
| An index by time, swept by later claims | Three more writes for each key, and contention at the head of the index. Not built |
| One key prefix a day, dropped as a range | Eight lookups for each claim. Not built |
| One prefix for the whole retention period, with a lookup in the previous one | Two lookups; up to three periods of keys stay on disk. Chosen |

## What was wrong at first

The period was a week of the wall clock, with an extra lookup to tolerate skew. The reasoning was that
retention is about time, so a clock was harmless. The fault suite's clock jumps of 30 days disproved it:
committed keys were reported as not committed, differently on each node, and could commit twice. A forward
jump discarded them for good. The period is now 192 hours of the coordinators' uptime, counted in the log by
the marks that expire transaction outcomes. It can only run slow.

The status query also answered "in progress" for a committed key while a duplicate
attempt held the lock. It now reads the committed value whoever holds the lock.

A claim took 5-8 µs in one thread with an embedded database, measured on the first version, which made three
lookups. The second makes two, takes one more lock and reads the uptime; it was not timed.

## Expiry at the documented age

The documented age was seven days, but a key was honored for 8 to 16 and stored for up to 32: 1.4 TB at 12,000 a second,
since 200,000 random UUIDs as text added 41 bytes each to a backup. Only a claim discarded old epochs, so the keys of an
application that stopped using them stayed for ever. The option rejected above for its lookups is now in use: an epoch is a
day, and the hourly retention mark discards it an hour after it expires. That leaves 340 GB. A claim makes eight lookups,
and two for the keys of older releases, instead of four in all; that was not timed. Keeping the long epochs and storing
the hour in the value would have fixed the age but not the disk.
