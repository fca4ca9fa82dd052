# recover, run by root, left a directory that the node could not open

Status: fixed

**Found by** an independent tester (a model), with `recover_as_root_breaks_node.py`.

**Symptom.** After the documented commands, the nodes exited with "Permission denied".

**Cause.** Reading the log's end opens the storage as a start would, which replaces files, then owned by root.

**Fix.** `recover` refuses, before it opens anything, unless its user owns the directory's `node-id`, and names the `sudo`
command. The manual has it too. A read-only open would not do, since `--trust-disk` must write. A directory that is already
affected needs `chown -R`.

**Cost.** None.

**Test.** `RecoverCommandTest`.
