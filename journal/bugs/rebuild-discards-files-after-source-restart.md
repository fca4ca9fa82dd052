# A slow rebuild discarded its files when its source restarted

Status: fixed

**Found by** an independent tester (a model), with `rebuild_discards_files_after_source_restart.py`.

**Symptom.** After 40 s of copying, the rebuild waited one second for its source, and then began again from another.

**Cause.** The wait was the staged size divided by the receiver's own `--snapshot-rate`, which does not govern the transfer.

**Fix.** It is the time from the choice of the source to the last staged write. Both are modification times, so a restart of the receiver keeps them.

**Cost.** A slow rebuild waits longer for a source that stays dead, still at most ten minutes.

**Test.** `RebuildSourceTest.waitsForTheSourceOfFewBytesThatTookLongToCopy`.
