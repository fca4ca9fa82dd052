# A spilled transaction that did not fit three disks left no quorum

Status: fixed

**Found by** an independent tester (a model), with `uncommitted_spill_fills_followers_at_every_start.py`.

**Symptom.** A `COPY` got 40001 instead of 53100. Three nodes then filled their disks at each start, 21 times in 35 s, for a transaction that could never commit.

**Cause.** Only the size of the log made a node request an abort, and the table files of a spilled transaction can be eight times as large.
A failure to write them stopped the replica, so no replay reached the event that ends the transaction.

**Fix.** The applier checks the free space at each sorted event.

| Free | Action |
|---|---|
| Under 128 MiB, from 32 MiB of changes on | The node requests an abort, with the same message and the same tolerance of one short voter as for the log. It still writes the files, since a commit record may be in flight |
| Under 16 MiB, or a write fails for space | It deletes the files and continues. Only a commit record of that transaction fails the replica, which then waits for space and replays it whole |

A replay also no longer writes the files of a commit that the store already holds.

The same script with an empty table makes the `COPY` a bulk load, which also got 40001 and left no quorum. `SpaceShortages` therefore covers the two other forms of a large
transaction, and counts what the row store has yet to flush. A load's batches do not name their transaction, so its request has ID 0, and ends every open transaction that has a loader.
An earlier release ignores that request.

**Failed attempt.** Without the minimum of 32 MiB, one full disk of three aborted the commit of `full_disk_large_commit_halts.py`, which the log's limit lets through.

**Left.** A request comes when a node applies the events. If short nodes lag far behind in a bulk load, its batches are already committed.

**Rejected.** Deleting the files at the first threshold: a commit record in flight would stop all short nodes at once.

**Cost.** A `statvfs` for each sorted event. A large transaction that would leave two nodes under 128 MiB gets 53100. Changes in memory count at their uncompressed size.

**Test.** `SpaceShortageTest`, `SpillTest.shortageOfSpaceEndsOnlyBulkLoads`, and `LogLimitTest.transactionThatTwoAppliersHaveNoSpaceForIsAborted`.
