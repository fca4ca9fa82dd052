# A node with a full disk halted at a large commit

Status: fixed

**Found by** an independent tester (a model), with `full_disk_large_commit_halts.py`.

**Symptom.** The node exited with 70, "cannot drain the write buffer", instead of waiting for space.

**Cause.** The ingestion's `ENOSPC` was wrapped in another exception, and `Node` looked only at the outermost one.

**Fix.** `Node` searches the whole chain of causes, for a full disk or quota and for damage. That covers every writer that reports a failure.

**Cost.** None.

**Test.** `NodeTest.recognizesAFullDiskUnderAnyWrapper`.
