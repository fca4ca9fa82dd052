# A continued copy of the archive could not be restored

Status: fixed

**Found by** an independent tester (a model), with `archive_copy_is_unreadable_after_continuation.py`.

**Symptom.** An archiver continued a valid copy with no error. Every restore past the time of the copy failed with "LSN N is
missing".

**Cause.** The copy had a partial file beyond its manifest. `ArchiveWriter` kept it, and once the manifest passed its first LSN,
readers left the complete file for it.

**Fix.** Before its first file, a writer deletes every file beyond the manifest. An archive that is already in this state is whole
once the file that the error names is deleted.

**Cost.** None.

**Test.** `LogArchiveTest.continuesACopyWithAFileBeyondItsManifest`.
