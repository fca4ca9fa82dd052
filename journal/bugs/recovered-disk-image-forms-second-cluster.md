# A disk image with a trust mark became a second coordinator

Status: fixed

**Found by** an independent tester (a model), with `recovered_disk_image_forms_second_cluster.py`.

**Symptom.** A copy of the directory from between `recover --new-cluster` and the first start was restored after the cluster had grown. The node elected itself, and acknowledged writes that the cluster never got.

**Cause.** The mark was an empty file, bound to nothing outside the directory.

**Fix.** `TrustMark` records the kernel's boot ID and the creation time of the directory's lock file, and its use leaves a file in `/dev/shm`. A restored machine has another boot ID, a restored
copy another creation time, and a file system that was rolled back under a running kernel meets that file. An empty mark of an earlier release is void.

| Rejected | Why |
|---|---|
| Keep the mark in `/dev/shm` alone | `recover` and the node can run in different containers |
| Void the mark whenever the high-water mark shows lost events | That is a case in which an operator needs it, and a reboot erases the evidence |
| Bind it to the file's change time | A recursive `chown` at a container's start changes that |

A file system that is rolled back without a reboot, under a container with a new `/dev/shm`, still keeps a valid mark.

**Cost.** After a reboot or a copy between the command and the start, the operator repeats `recover --trust-disk`. The log says so.

**Test.** `TrustMarkTest`.
