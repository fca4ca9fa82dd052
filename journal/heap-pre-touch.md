# Pre-touching the heap at the start

- Area: Replication and failover
- Decision: `-Xms` and `-XX:+AlwaysPreTouch` replace the prefaulting and the expansion in the background
- Measured: 350 lines of code and tests fewer, for a start that is 2 to 7 s longer with 7 GiB

## Problem

ZGC commits memory on the thread that needs it, so a heap that grows in a failover's backlog [stalled the successor](login-storm.md#causes). Two classes prevented that without delaying the start.
`HeapPrefaulter` found ZGC's private file in `/proc/self/fd` and read ahead in it. `HeapExpander` filled 70% of the heap with arrays while it moved the soft limit. A design review distrusted both.
They also moved the stall instead of ending it: for its first 40 to 55 s, a serving node grew its heap on purpose, and one of four new clusters had two elections in that time.

## Options

A test program with a maximum heap of 9 GiB retains arrays on two threads, at up to 4,000 MiB a second. Each figure is one run of 3 or 6 GiB, on a 32-core virtual machine that was quiet, or on three cores of one at a load average of 70.

| Option | Start of the JVM, s: quiet; busy | Allocation, MiB a second: quiet; busy |
|---|---|---|
| The heap grows on demand | 0.7, 0.9; 1.0, 1.2, 1.3 | 2,017, 2,403; 1,791, 2,158, 2,353 |
| `-Xms7g` | 2.8; 3.1, 3.7 | 3,197; 2,940, 3,281 |
| **`-Xms7g -XX:+AlwaysPreTouch`** | 2.6, 2.8, and 5.2 as the machine's first; 5.9 | The 4,000 offered |

Neither machine showed the stall itself: no allocation waited over 12 ms. It needs a hypervisor that supplies memory at about 300 MB a second, as on the separate machines.
There, pre-touched heaps had no stall in [five](reconnect-storm.md#five-machines) and [two](login-storm.md#changes) trials, and delayed the start by 5 to 20 s.

Doing nothing was tried once more on those machines. Nodes without either class survived one kill of the coordinator with a longest wait of 1.0 s, but no backlog formed, and the heap peaked at 2.9 GB, under its soft limit.
In the same run, the load generator's growing heap took 25% of its CPU during a storm of logins, so the cost of growth is still there.

| Other option | Verdict |
|---|---|
| `-Xms` alone | It allocates the pages, but maps none, and a kernel without `init_on_alloc` does not touch them |
| Only the expansion, which uses public interfaces | It keeps the slow first minute, in which each array of 32 MiB holds up a safepoint |
| G1 or Shenandoah, whose heaps take huge pages | Their [pauses](overload-pacing.md) cause elections |
| Huge pages for ZGC | They need a kernel setting, `shmem_enabled`, so they cannot be the default. Not measured |
| Pre-touch on every node | Five idle nodes of `quorate dev` would take a quarter of a large workstation, and a shared host's page cache |

## Decision

A later start delays no client while a quorum is up, and a node that has not started cannot lose an election. It does lengthen a restart of all nodes, and each step of a rolling upgrade.

The size is the soft limit and 4 GiB, up to the earlier 70% of the heap. The measured backlogs took a heap of 10 GiB from its soft limit of 3 to 6.5, and they depend on the load, not on the heap.
At `--memory 128g` that is 23 GiB instead of 45.

The launcher cannot count the members on a host, so it goes by the listen address. Nodes on loopback lose the prefaulting of up to twice their soft limit; what that had gained there was never measured.
A heap size in `QUORATE_JAVA_OPTIONS` turns the default off, since the JVM refuses an `-Xmx` below `-Xms`.

The kernel needs about twice as long to free a pre-touched heap: 0.65 to 1.2 s for 7 GiB, against 0.35 to 0.41 for 6 GiB that grew on demand. [The memory holder](killed-node-sockets.md) hides that.

On the separate machines, new nodes of `20g` were ready after 10 to 14 s instead of 7.5, and a restarted one listened after 10 s instead of 4.6. Commit 487e3210, "Pre-touch the heap at the start instead of expanding it", removed the two classes.
