# A subscription lost transactions when its thread was descheduled during a poll

Status: fixed

**Found by** a developer (a model), under CPU overload.

**Symptom.** A subscribed table differed from its publisher's, with no error. It showed [in `MigrationIT`](../leads/divergence.md), then in `SubscriptionIT.appliesEachChangeOnceThroughAddedTablesAndFailovers`, and then once in about 50 rounds of a script with two numbered inserts in each transaction, at a load average of 60 to 100. That run lacked two consecutive transactions in both tables. The publisher's WAL and log put them in the middle of a stream, 0.35 s before any fault.

**Cause.** pgjdbc polls with a socket timeout of 1 ms. The JDK checks the timeout after it takes the socket's lock, so a thread that is descheduled there gets a timeout although bytes are available: 31 of 24 million reads did on that host. `BufferedInputStream` reads again while bytes are available, and that exception discarded the bytes of its first read. The driver took it for an empty poll. PostgreSQL's writes end at transaction boundaries, so the stream stayed well formed.

**Fix.** The buffer reads its socket at most once in each call. To check that on real processes, one node took 4,000 inserts a second while it was stopped for 1.2 ms every 3 ms, with the JDK's socket and lock classes interpreted. It lost 47 of 400,578 rows before the fix, and none of 799,230 after it, in one run each.

**Wrong guesses.** The failover, the replay from the slot, the copy's snapshot, stale progress after a restart of the worker, and reused row IDs. Each sighting had a failover only because the tests that compare tables under load have one. 17 migrations of the ledger through a failover showed nothing. The earlier sightings left no data, so that they had this cause is inferred.

**Cost.** None measured. A subscription of an earlier release may have lost rows in this way; compare its tables, as `quorate migrate --cutover` does.

**Test.** `PollingSocketFactoryTest.timeoutWithAvailableBytesLosesNone`. `SubscriptionIT` now reports the differing rows.
