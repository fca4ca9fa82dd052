# Swapping could void the high-water mark

Status: fixed

**Found by** an independent tester (a model), by reading.

**Symptom.** After its pages were swapped out, a killed node would have had to recover from its peers, as after a reboot. No data was at risk. The test machine has no swap, so this was not seen on a node.

**Cause.** The next store into such a page alters the change time of the file, which was recorded only at the start.

**Fix.** A store records it again if 500 ms have passed. It does so after it has written the newest mark, so a copy over the file still proves nothing.

**Cost.** One `stat` and a 12 KiB copy in memory, at most twice a second.

**Test.** `HighWaterMarkFileTest.markAfterAChangeOfTheFilesTimeIsStillProof`, which alters the time directly.
