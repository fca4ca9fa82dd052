# A paused coordinator's stream held the publisher's slot

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** After a pause of the coordinator, nothing was applied until the publisher's `wal_sender_timeout`.

**Cause.** Its connection stayed open, and the successor got 55006.

**Fix.** Each stream stores its process ID on the publisher, and the next ends that process if it still holds the slot. Ending any holder with the same `application_name` was rejected: it can be another cluster.

**Cost.** One commit for each stream, from cluster version 5.

**Test.** `PublisherHistoryIT.successorEndsTheStreamOfAPausedCoordinator`.
