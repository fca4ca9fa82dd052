# A slow scan of tombstones looked like a hung disk, and deposed three coordinators

Status: fixed

**Found by** an independent tester (a model), with `tombstone_scan_deposes_coordinators.py`. It came from [the detection of hung reads](kc3-idle-coordinator-disk-hang.md), and was never released.

**Symptom.** One dequeue over 35,000 deleted rows, on disks that gave 20 MB/s, caused three elections and then got 40001.

**Cause.** One call of RocksDB made thousands of reads, slept in each, and used little CPU time. The wrong guess was that such a scan would always use over a tenth of a core.

**Fix.** A call's age restarts whenever the kernel's I/O counters of its thread change, so it is the age of one system call.

**Cost.** One more file of `/proc` is read for a call that has lasted 50 ms.

**Test.** `ReadMonitorTest.ignoresACallWhoseSlowReadsComplete`.
