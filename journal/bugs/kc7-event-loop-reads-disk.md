# An event loop can wait for the disk

Status: open

**Found by** the developers, as KC7.

**Symptom.** A read of an uncached sequence state or outcome, of a cursor's spilled rows, or of an uncached row while no
worker is free, delays every session of its event loop. After 60 s the node exits.

**Cause.** These reads do not take the `DiskPolicy` of their statement, or run outside of a statement.

**Fix.** None was tried. It needs asynchronous cursor files, and a worker for sequence draws outside of statements. No
data is at risk.

**Cost.** None.

**Test.** `UncachedReadTest.movesReadOfSequenceStateToWorker`, which is expected to fail.
