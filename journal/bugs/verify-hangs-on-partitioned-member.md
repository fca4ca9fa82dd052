# verify never ended while a member was cut off from the coordinator

Status: fixed

**Found by** an independent tester (a model), with `verify_hangs_on_partitioned_member.py`.

**Symptom.** The command polled for as long as one link was down.

**Cause.** `RowChecksums` answered RUNNING for any LSN that its node had not applied.

**Fix.** A node answers UNAVAILABLE once its applied LSN, or later its scan, has not advanced for 30 s. That also covers a hung
disk and the automatic comparison.

**Cost.** A replica that takes over 30 s to apply one commit makes a comparison incomplete.

**Test.** `VerifierTest.replicaThatStopsShortOfTheLsnBecomesUnavailable`.
