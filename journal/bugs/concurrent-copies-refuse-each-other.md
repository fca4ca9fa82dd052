# Concurrent table copies refused each other's memory

Status: fixed

**Found by** an independent tester (a model), with `concurrent_copies_refuse_each_other.py`.

**Symptom.** Of four tables with values of 20 MiB, one was still not copied after 120 s, in one of two runs.

**Cause.** Each retry started up to four copies together.

**Fix.** When all threads have finished, the last one repeats the copies that got 53200, one at a time.

**Cost.** A table that does not fit by itself is tried twice in each round. Copies of different subscriptions still compete.

**Test.** `PublisherFaultIT.copiesTablesOfLargeRows`, in which the overlap of the copies depends on timing.
