# A write of one wide row and an index entry could run forever and fill the log

Status: fixed

**Found by** the developer (a model) who tested the fixes for wide rows. d28f5e9 has it too.

**Symptom.** An UPDATE of an indexed column in one row of 30 MB had not ended after 170 s. With the limit on the log of
one transaction, it got 53100 after 80 s.

**Cause.** The statement is short, so it ran on an event loop. It logged the row, met the backlog of that same event
before it logged the index entry, and was discarded. Each new attempt did the same.

**Fix.** An attempt that meets a backlog between two of its events runs again on a worker, where it can wait.

**Cost.** Such a statement logs its first events twice.

**Test.** `LogBacklogTest`.
