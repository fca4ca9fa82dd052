# Disaster recovery

- Area: Operations and security
- Decision: An offline command applies a survivor's whole log to a copy of its rows, and makes it the only voter of a new cluster; outcomes in the lost terms are NULL
- Measured: No timing; tests check the outcomes of kept, lost and rolled-back transactions on real processes

## Problem

With three disks gone, the only way on was a backup, although a remote learner may lack only milliseconds.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Identity | A new cluster ID, and a gap of 32,768 terms or more, as in a restore | Force a smaller configuration on the old cluster. A majority that was only cut off would return with the same ID and other events at the same LSNs |
| Members | One voter, which then grows | Five voters, four of them empty. Nothing would commit until two had copied all rows, which takes hours at 2 TB |
| A voter's log tail | Keep it | Keep only what is known to be committed. The commit LSN is not on disk, so that is the flushed rows, which can be minutes old |
| An interruption | A marker file keeps the node from starting, and the command can be repeated | The marker of a restore, which permits the next restore to delete the directory |
| Confirmation | The LSN that the command has shown | A plain flag, which confirms whatever the directory holds, also on the wrong node |

The metadata is written before the rows are replaced, and the old log is discarded only once the new rows no longer continue it. So a repetition finds
either the old rows with their log, or the new rows.

## False outcomes

`pg_xact_status` took a missing commit record in an ended term for an abort. After a recovery that is false for every lost commit, which a client may
have seen acknowledged. The rows now list the ranges of lost terms, in which a missing record gives NULL. A restore discards commits on purpose, and keeps reporting them as aborted.

The first guess was that the range starts at the last term of the log. It does not: a voter can hold the opening event of a term that never committed it, while
another coordinator went on to redo a transaction of the term before. So the range starts at the last term that is known to have opened, which is that of the rows or of
the last event of a transaction. The simulator checks in every run that no such event is logged before its opening event commits.

A deposed coordinator's tail can hold a commit record that the old cluster later undid. Its rows are then in the new cluster, and its outcome is `committed`. The survivor has no way to know that.
