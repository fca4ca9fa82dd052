# After a backward clock jump, the fault suite's nodes spun

Status: fixed

**Found by** a developer (a model), in a profile of `scripts/fault-test --seed 305495452`.

**Symptom.** From `JUMP_CLOCKS` to the end of a run, a node whose clock was an hour behind used 0.7 to 1.6 cores in idle `ForkJoinPool`
threads. The rate fell from about 900 to 500 transactions a second, and schema changes waited up to 4.9 s. This may explain part of KE4, and
KU8's round of clock jumps with three elections; their runs were not kept.

**Cause.** A defect of the suite. Its library moved the time that the process reads, but not the deadlines that it gives the kernel. Every wait
until a wall clock time therefore ended at once. A real clock step moves both.

**Fix.** The library translates those deadlines.

**Cost.** None. The jumps, the limits and the workload are unchanged.

**Test.** None was added. In the same seed afterwards, the rounds after the jump kept their rate, and no wait passed 2.7 s.
