# One open transaction made the log fill every disk

Status: fixed

**Found by** an independent tester (a model), with `open_transaction_fills_every_disk.py`.

**Symptom.** Beside a transaction that had written one row, the log filled all disks at the same moment. Its abort could not be logged, and restarts did not help.

**Cause.** A restart replays from the first event of the oldest open transaction, so the log is never trimmed past it. Nothing limited that age.

**Fix.** Whenever the flushed rows hold a node's log past its limit, the node asks for an early flush, and for the abort of each transaction that spans the limit. The coordinator
sheds it as it does for memory, with 53100. The limit is half of the spare space, so the abort has room. Followers ask too, since their disks may be smaller.
A transaction's own events do not count toward `--max-log-size`, which would otherwise have become a limit on its size.

The early flush also covers rolled-back large transactions, which grew the log and never filled a memtable. A disk that is full for another reason is in [KL7](kl7-full-disk-accounting.md).

**Cost.** A transaction that spans the limit now fails. A follower's request is a new peer message, sent from cluster version 3 on; before that only the coordinator's limit applies.
The check runs every 50 ms, outside the commit path; not measured.

**Test.** `LogLimitTest` and `LogLimitAbortTest`.
