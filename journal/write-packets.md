# The packets and round trips of one write

- Area: Sessions and clients
- Decision: Remove the packets, reads and timers that carry nothing. Keep the fourth internal round trip
- Measured: A follower's TCP segments for a write from 33.8 to 30.0, and 5 to 9% less CPU in its event loop

## Problem

[On five machines](full-size.md), the followers' event loops and packets limit the capacity, and a write mostly waits for round trips. Nobody had counted what one write needs.

## The count

One follower with one event loop and 1,060 pgjdbc connections with TLS, which is a loop's share of the whole load. It served about 380 writes and 95 reads a second, on four cores of a busy host that all five nodes shared.
Segments are from `ss -ti`, and system calls from `perf stat`. Each figure is for one write and a quarter of a read, in windows of 10 s. The last column omits the change of the read buffer.

| For each write | Least | 1d907683 | After |
|---|---|---|---|
| Requests from the client | 8.25 | 8.2 | 8.3 |
| Replies to it | 8.25 | 9.2 | 8.3 |
| Its empty TCP acknowledgments | 1.25, one for each transaction | 3.2 | 2.3 |
| Segments of the forwarding channel | 4, less those that are shared | 3.8 | 4.1 |
| Segments with protocol messages | Shared by a group | 5.8 | 6.4 |
| Empty acknowledgments of those | 0 | 3.7 | 0.5 |
| **All segments** | | **33.8** | **30.1, 29.8** |
| The loop's sends | 10.25 | 11.0, 11.1, 10.7 | 10.0, 10.1 |
| Its receives | 10.25 | 10.9, 11.1, 10.6 | 11.1, 11.0 |
| Its `getsockopt` calls | 0 | 1.8 | 1.4, 1.2 |
| Its wake-ups | Shared by ready sockets | 5.6, 6.1, 4.3 | 5.2, 4.9 |

Groups are small at this rate, so the protocol's share is larger than under the whole load.

## Changes

| Change | Cause | Gain by itself |
|---|---|---|
| The reply to `BEGIN` waits for that of the statement behind it | pgjdbc sends `BEGIN` as a query of its own. The first statement then waits for a read round, and a session flushed before each wait | One reply and one acknowledgment. That flush was 3.0% of the loop's samples, and 1.4% of a follower's on separate machines |
| Acknowledgments and the answers to read probes return on the connection of their request | Each connection was one-way, so TCP acknowledged most messages in packets of their own | 3.2 segments |
| An idle session cancels its timer, and the check for unacknowledged data runs after 15 s instead of 3 | On a mostly idle connection, both ran after nearly every transaction | 0.5 `getsockopt` calls. The fall in wake-ups is within the noise |
| A client's read buffer has at least 2 KB | It shrank to fit `COMMIT`, so the next longer statement took two reads | From 1.08 receives for each send to 0.99 |
| Sessions share the strings of their statements' names | The lookup missed the processor's cache, for 2.1% of the samples | Not measured by itself |

The reply to `BEGIN` waits only if the next statement has arrived with its Sync, and at most until the first keep-alive. No other reply waits, since a client may need it while a later statement blocks.
The replies between peers need cluster version 5, because an older node would take one that follows a disconnection as a sign of life. A vanished client is still found after 30 s.

For the CPU, two followers of one cluster shared two cores, with 1,000 connections and 350 writes a second each. The builds changed places between the runs, at load averages of 65 and 42.

| µs of the event loop for a write, in windows of 12 s | 1d907683 | After |
|---|---|---|
| Without the change of the read buffer | 1,109, 1,057, 1,089 | 1,036, 968, 1,030 |
| With it | 955, 976, 1,069 | 897, 898, 969 |

On separate machines, a follower had 160,000 to 179,000 segments a second, its tunnel's included, against 174,000 to 197,000. The later machines were slower, and their loops took 2.2 to 2.35 cores against 2.1 to 2.2, so the gain in CPU is not confirmed there.

A minimum of 16 KB for the reads of forwarding channels changed nothing: the coordinator made 1,203 receives a second without it, and 1,210 with it. It was not kept.

## The fourth round trip

Five zones of `quorate dev --zone-round-trip 4`, with pgbench on one follower at 150 writes a second. The measured round trip was 5 ms, and the client's was 0.2. The figures are means of `pgbench -r`, in ms.

| Step | Dispatch | Move |
|---|---|---|
| The first statement: a read round, and for a move also its lock | 5.5 | 10.4 |
| The `INSERT` that draws from a sequence | 5.0 | |
| All other statements | 1.3 | 1.3 |
| `COMMIT` | 10.7 | 10.6 |
| **Total** | 22.5 | 22.3 |

Without load, a write is thus its four round trips and little else. Only a move could lose one, [by sending its lock during the read round](one-round-reads.md#the-fourth-round-trip); a dispatch would get its value out of the order of the `nextval` calls.
With clients as far away as the peers, that is one of a move's 11 round trips and none of a dispatch's 13: 4% of the mean, and nothing of the longer transaction. It would cost the followers, which are the limit, one more execution for each move,
and a node would take locks before it knew that its snapshot was current. It was not built.

## What stands in the way

1. **The client's round trips.** 19 of the 30 segments are the client's, and only a client that pipelines avoids them. Its kernel acknowledges the first reply after a pause at once, which a server cannot change.
2. **A flat profile of cache misses.** On separate machines, statements are 26% of a follower's CPU, sends 8%, sleeping in `epoll` 7.5% and BoringSSL 4%.
3. **Reads that move to a worker**, at 0.5 of a follower's 3.3 cores. [Loading the row files](row-store-layout.md#loading-files-into-free-memory) did not end that on separate machines.
