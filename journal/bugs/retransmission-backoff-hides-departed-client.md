# A follower that returned from a partition still locked rows for clients that had left

Status: fixed

**Found by** the run on separate machines, where healthy nodes' clients waited 10.3 s after [the first fix](rejoined-node-locks-rows-for-departed-clients.md).

**Symptom.** A follower in a network namespace of its own had 9,000 connections, 1,000 of them in a transaction. All its packets were dropped, the clients sent one more request, and they closed their
sockets after 1 s. A writer of their hot row on a healthy node then waited as follows. The load average was 33 to 86.

| Fault | Build | Longest wait in the fault, s | After it | Abandoned updates that ran, of 4,000 |
|---|---|---|---|---|
| Cut off for 20 s | Before | 0.84, 0.84 | **6.83, 6.57** | 537, 145 |
| | After | 0.83, 0.76, 0.77 | 0.15, 0.26, 0.16 | 61, 25, 422 |
| Cut off for 3 s | Before | 0.74 | 0.08 | 0 |
| | After | 0.80 | 0.17 | 0 |
| Paused for 2 s | Before | 0.86 | 0.10 | 0 |
| | After | 0.75 | 0.03 | 0 |
| Paused for 5 s | Before | 0.76 | 0.14 | 0 |
| | After | 0.80 | 0.06 | 0 |

**Cause.** The first fix sends a keep-alive, which a closed socket answers with a reset. But if a reply was lost in the partition, the kernel queues the keep-alive behind it, and retransmits only when its
backoff ends: 25 s into a partition of 20 s. The first fix's script modelled only the client's backoff.

**Fix.** Within 15 s of an outage, a transaction does not open on the coordinator while its client's socket is retransmitting or closed by the peer. It waits, with no lock, until the client acknowledges or the
connection ends. A live client loses at most one poll of 100 ms, since no reply could have reached it sooner. Failing every transaction that has outlived an outage was rejected: those of live clients replay.

On separate machines, the longest wait of a healthy node's client after the heal fell from 10.3 s to 1.7, in one run each; other changes had landed too.

**Wrong guess.** A pause was expected to run the unread requests. It does not, since the request and the end of its stream are read together, and the channel to the coordinator has closed meanwhile.

**What remains.** A departed client's kernel can deliver its request one round trip before its FIN, and that request runs, as in PostgreSQL. Its locks last one round trip. The fix does not
change how many do. Probing each client before its first transaction after an outage would, but every live client would pay a round trip in every failover; it was not built.

**Cost.** One system call for each transaction within those 15 s.

**Test.** `UnresponsiveClientTest`, which drops the packets of a real socket.
