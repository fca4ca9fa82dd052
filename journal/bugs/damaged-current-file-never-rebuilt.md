# A row store without its manifest was never quarantined

Status: fixed

**Found by** an independent tester (a model), with `damaged_current_file_never_rebuilt.py`.

**Symptom.** After one flipped bit in `CURRENT`, or the loss of the manifest, every start exited with 1.

**Cause.** RocksDB reports a missing manifest as an I/O error, and only failed reads counted as damage.

**Fix.** A missing manifest or table file counts too, and so does a file that the disk fails to open for reading. Any "No such file" was the first
attempt, but a deleted `tmp/` would then have quarantined healthy rows at the next checkpoint.

**Cost.** None.

**Test.** `NodeTest.quarantinesAndRebuildsRowsThatAreDamagedAtItsStart`.
