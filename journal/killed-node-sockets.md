# Closing a killed node's sockets

- Area: Replication and failover
- Decision: Every node starts the memory holder, which closes its own descriptors. The exit signal is removed
- Measured: With 4.4 GB resident, clients see a kill after 2-7 ms instead of 690-800, and the write outage is 58-108 ms instead of 510-527

## Problem

Linux frees a killed process's memory before it closes the sockets. Two mechanisms hid that: [`ExitSignal`](exit-signal.md) for the peers, and [`AddressSpaceHolder`](login-storm.md#changes) for 1,000 clients or more.
A design review distrusted both, and asked for the holder's removal. Neither had been measured without the other, or could be turned off.

## What each gains

Three nodes shared three cores of a host at a load average of about 70. The coordinator had a pre-touched heap and idle sessions, and one client wrote through a follower. The variants took turns, three times.

| Variant | Resident, GB | Sessions | First client's close, ms | Last client's | Write outage, ms |
|---|---|---|---|---|---|
| Neither | 4.4 | 9,000 | 688, 721, 799 | 804, 888, 967 | 526, 527, 510 |
| The exit signal | 4.4 | 9,000 | 589, 813, 1,705 | 734, 1,056, 2,126 | 64, 44, 86 |
| The holder | 4.4 | 9,000 | 6, 6, 6 | 149, 185, 136 | 214, 251, 205 |
| | 4.4 | 1,100 | 7, 6, 7 | 17, 23, 24 | 60, 70, 79 |
| Both | 4.4 | 9,000 | 7, 16, 11 | 171, 130, 190 | 59, 51, 41 |
| **The rewritten holder**, afterwards | 4.4 | 9,000 | 3, 7, 7 | 159, 203, 185 | 273, 303, 222 |
| | 4.4 | 1 | 5, 2, 4 | | 79, 108, 58 |
| Neither, under G1 | 1.1 | 1 | 282, 302, 247 | | 353, 365, 328 |

On five machines of 8 cores, 90% of a follower's 9,400 clients saw the close within 0.35 s with the holder at 9.5 GB, and after 0.5 to 0.75 s without it at 6.2 GB, in one trial each.
The holder also prevents most [lost resets](bugs/killed-node-reset-lost.md).

So the holder gains about what the exit signal did, and serves the clients too. Beside it, the signal gains 0.15 to 0.2 s, and only on a coordinator with thousands of sessions, whose sockets close before the peers'.

## A private descriptor table is a trap

Both classes gave a JVM thread a descriptor table of its own. The first plan was to keep both and handle their failures. That edit replaced a `Semaphore` with a `CompletableFuture`, and the JVM died of SIGSEGV, with no crash log.
The wrong guess was that only classes in jars are unsafe there. The JVM reads its own classes with `pread` too, which failed with EBADF until the thread's stack overflowed. Another JDK or an agent could load a class on such a thread without any change here.

The exit signal had a second flaw, found by reading. Any failure of its thread, such as a refused `close_range` or a signal without `SA_RESTART`, closed the socket, which a peer takes for the node's death.

## Options

| Option | Verdict |
|---|---|
| Remove both | It adds 0.6 to 1.7 s to waits that are near their limit of 3 s |
| A smaller resident heap | 3 GiB that grew on demand still take 150 to 250 ms, and growth [stalls a successor](heap-pre-touch.md) |
| Huge pages | ZGC's heap gets them only with a kernel setting. Not measured |
| Let the peers tell the clients | Stock drivers listen only to their own socket |
| The exit signal alone | It keeps the private tables, and leaves the clients waiting |
| A child that only pauses, until a closed pipe signals it | A kill between the clone and that setup would leave it forever |
| **A child that closes its own descriptors** | Chosen |
| The holder only from `--memory 2g` | Tried first, on the guess that a smaller node is freed in 0.1 s. The last row above refuted it |

`clone` runs one function of one argument. That function is now `setcontext`, and `makecontext` chains `close_range` twice, `read` and `_exit`. No JVM thread changes its table, and the child uses no stdio.
It still borrows the thread-local storage of a thread that sleeps forever, for `errno` and the cancellation flag, and it relies on three offsets in `ucontext_t`. Those were run on x86-64 only.

The holder now starts with every node, so each test on real processes runs it. `-Dquorate.memoryHolder=false` omits it. Commit 1074a255, "Remove the exit signal", removed the other mechanism.

## Costs

- A coordinator with 9,000 sessions is replaced 0.2 s later, and an older version's in a rolling upgrade up to 0.5 s later, since no new node accepts its signal.
- `ps` shows two processes for each node. Where process 1 reaps no orphans, each exit leaves a zombie.
- A holder that was paused when its node died kept the memory, until [the node's death resumed it](bugs/stopped-holder-outlives-node.md).
