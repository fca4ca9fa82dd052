# A killed node's temporary tables stayed once its clients had reconnected

Status: fixed

**Found by** an independent tester (a model): `temporary_storage_survives_restart.py`.

**Symptom.** The claims remained as long as the pooled connections.

**Cause.** New sessions got the process IDs of the dead ones.

**Fix.** The first login reads the process IDs that have claims, and no session of the process gets one. A random first ID was
rejected, since it only makes the collision rarer.

**Cost.** One scan for each process.

**Test.** `TemporaryStorageCollectorTest.freesTheStorageOfEarlierProcessesAndRemovedMembers`.
