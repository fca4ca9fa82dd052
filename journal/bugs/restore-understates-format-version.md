# A restore marked the data of cluster version 3 as version 2

Status: fixed

**Found by** an independent tester (a model), by reading.

**Symptom.** A backup of version 2 and an archive that continued into version 3 gave directories that an older release did not refuse at once.

**Cause.** The archive does not record the cluster version, and the restore assumed 2.

**Fix.** A restore with an archive marks the newest version.

**Cost.** Only this release or a later one can start such a directory. To start an older release, use its own `restore`.

**Test.** `DataFormatIT.restoresTheLogArchiveOfARelease`.
