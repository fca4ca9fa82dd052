# A failover under 34,000 connections can delay a client for over 3 s

Status: open

**Found by** the developers (models): KE2.

**Symptom.** At 12,000 writes a second on a quiet host, 1 of 8 trials with the built-in driver took 3.6 s. With pgjdbc at 8,000
writes a second, three trials took 4.7, 5.5 and 6.5 s. These figures predate the latest fixes.

**Cause.** The dead node's sockets take 0.3 to 1.1 s to reset, and its clients then log in to nodes that have a backlog. The
queues' deadline starts when a node begins a request, so it omits logins and the time that the request is unread in a socket. The
clients share the host, and their part was not separated.

**Fix.** None. The [queues now share one deadline](ke6-queue-timeouts-add-up.md), but the benchmark was not repeated, since it
needs a quiet host. [Earlier attempts](../reconnect-storm.md) were a warm-up, pacing, faster accepts and collector options.

**Cost.** None.

**Test.** `benchmarks/connections.sh 6800 15000 7 kill`, also with `DRIVER=jdbc`. No test is marked as expected to fail: the bug
needs 32 cores to itself, and does not show in every run.
