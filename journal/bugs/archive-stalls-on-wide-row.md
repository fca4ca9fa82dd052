# One wide row stopped the log archive for good

Status: fixed

**Found by** an independent tester (a model), with `archive_stalls_on_wide_row.py`.

**Symptom.** After a commit of 34 MiB, the archiver retried one LSN forever, and no later commit could be restored.

**Cause.** `quorate_read_log` returned whole events, and a function's result is limited to 1/32 of the heap, which is less than an
event.

**Fix.** A second form takes a byte offset and returns at most half of that limit. The archiver joins slices until it has the
first event, whose checksum then covers them. It uses this form from cluster version 3, so an archiver that is stuck continues
after the upgrade, if the nodes still have the log. Exempting the function from the limit was rejected, since a result row has a
limit too.

**Cost.** The node reads a wide event once for each slice: up to 8 times at `--memory 2g`. Not measured.

**Test.** `PointInTimeRecoveryIT.archivesAnEventThatExceedsTheLimitOfAFunctionResult`.
