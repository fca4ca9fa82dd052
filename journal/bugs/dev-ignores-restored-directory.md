# `quorate dev` started an empty cluster beside restored data

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** On the output of `restore --node-id`, `dev` reported a ready cluster with no tables, and had created `node1/` inside that node's directory.

**Cause.** `dev` bootstraps every `nodeN` that is missing, and did not look at the rest of `--data-dir`. A backup, an archive and a restore with only higher node IDs had the same gap.

**Fix.** `dev` refuses those four layouts before it writes, and names the command to use. Refusing every unrelated file was rejected, since a user may keep certificates there.

`server` and `recover` already refused a backup and the directory of `dev`. `demo` always creates its own.

**Cost.** None.

**Test.** `DevCommandTest.refusesDataThatItWouldIgnore`.
