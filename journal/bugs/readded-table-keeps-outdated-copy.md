# A table that left and returned during its copy kept the old copy

Status: fixed

**Found by** an independent tester (a model), with `readded_table_keeps_outdated_copy`.

**Symptom.** The table reached state `r` without a row of the time in between.

**Cause.** The copy checked only that the table's phase was still `INITIAL`.

**Fix.** A refresh that removes a table in that phase stops the worker, under the subscription's exclusive lock. A generation number in the
table's state would have needed a new format.

**Cost.** The other running copies start again.

**Test.** `PublisherFaultIT.copiesATableAgainThatLeftDuringItsCopy`.
