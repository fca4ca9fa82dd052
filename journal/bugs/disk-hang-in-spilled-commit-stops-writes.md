# A disk that hung in a spilled commit stopped writes for a second for each 2 MB

Status: fixed

**Found by** an independent tester (a model), with `disk_hang_in_spilled_commit_stops_writes.py`.

**Symptom.** The coordinator's disk hung as it ingested a commit of 32 MB of log. The tester's writes waited 18 s, although four nodes had applied it.

**Cause.** The watchdog excuses the applier for a time in proportion to a commit's events. A spilled transaction's events are applied as they arrive, and its commit record in constant time.

**Fix.** Sorted events no longer count toward that allowance. Writes then resumed after 2.4 s.

**Cost.** A coordinator whose ingestion trails a majority's by the stall timeout now resigns, as for any small commit.

**Test.** `StallTest.eventsThatAreAppliedOnTheirOwnDoNotExtendTimeoutOfRowStore`.
