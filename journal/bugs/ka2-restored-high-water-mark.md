# A high-water mark that was restored with its disk proved an old state current

Status: fixed

**Found by** the design of the recovery rules (a model), as KA2.

**Symptom.** A node whose data directory and `/dev/shm` file were both restored from a copy voted at once. With two laggards it could elect a coordinator that lacked a commit.

**Cause.** The mark was proof by its contents alone.

**Fix.** The file holds its own change time, which the kernel sets and no copy can keep. On a memory file system only the first store into a mapped page alters it, so the
process touches every page and then records it. The boot ID and the inode number were considered, but a `cp` over the file keeps both.

No fix is possible for a virtual machine that is restored with its memory. Its kernel, clocks and process are those of a paused node, and a paused node must be allowed to vote.
Only a peer that saw its later state could object, and in the losing case those are cut off. The limit stays in docs/guarantees.md.

**Cost.** None while running. If the mark's pages were swapped out, or its mode or owner changed, the next start recovers from its peers as after a reboot. The time
takes unused bytes of the file, and a mark of an earlier release is accepted once.

**Test.** `HighWaterMarkFileTest.ignoresAMarkThatIsRestoredFromACopy`.
