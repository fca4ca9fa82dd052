# A node that met a damaged block while it started halted

Status: fixed

**Found by** an independent tester (a model), with `damaged_rows_at_start_halt.py`.

**Symptom.** It quarantined its rows, and then exited with 70: "lock hold by current process".

**Cause.** `Database.open` left the row store open when the first read failed. RocksDB remembers locks by path, so the new store could not be created.

**Fix.** The store and the applier's snapshot are closed on that path, and so is the previous store when an installed snapshot is damaged.

**Cost.** None.

**Test.** `NodeTest.quarantinesAndRebuildsRowsThatAreDamagedAtItsStart`.
