# Spilled hash joins took a node's resident size past `--memory`

Status: fixed

**Found by** the developers (models), with `scripts/resource-test --seed 2`.

**Symptom.** At `--memory 2g`, the coordinator's resident size rose from 1,640 to 2,172 MiB in 5 s during `JOINS`, and fell in steps
afterwards. A follower reached 1,979 MiB under the same load.

**Cause.** `FileHashTable` mapped its whole file, and the build touches every page. The kernel can reclaim such pages, so a control group
would probably not have killed the node, but they count in `VmHWM`.

**Fix.** Only the entries and buckets are mapped, which take up to 24 bytes for each row. The rows are read from the file.

**Cost.** One system call for each spilled row that a probe finds. It was not measured.

**Test.** `FileHashTableTest`.
