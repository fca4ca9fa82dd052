# Forwarded requests were not in the coordinator's budget

Status: fixed

**Found by** the developers, as KC2.

**Symptom.** None was seen. With 16 forwarded statements of 30 MB each behind a lock, and with 800 blocked pipelines,
the coordinator stayed under 1,100 of 2,048 MiB. But four followers can forward as much as its whole budget, beside a
full one.

**Cause.** Only the session's node reserved a request.

**Fix.** The coordinator counts a session's running and prefetched requests once they exceed 16 KiB, and sheds other
consumers for them. The other parts of KC2 are unchanged, and no run showed a failure from them: a follower's buffers of
undecided transactions, which the coordinator's budget bounds, the direct memory of forwarding channels, and the
allowances of short work. Nodes under 2 GiB were not tried.

**Cost.** Not measured.

**Test.** `MemoryPressureTest.forwardedRequestIsCountedOnTheCoordinatorWhileItWaits`.
