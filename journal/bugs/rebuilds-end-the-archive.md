# Replacing every disk while the archiver was stopped ended the archive

Status: fixed

**Found by** an independent tester (a model), with `rebuilds_end_the_archive.py`.

**Symptom.** The restarted archiver said that no node had its last LSN, although it lacked only 300 MiB.

**Cause.** A rebuilt node copied the earlier log only for slots.

**Fix.** A second `LogCopier` fills `archive-log/`, from which the node serves the archiver and its peers. The archiver tries to read its last event from a node whose own log starts later.

One copy from the older of the two positions was rejected. An archive that cannot continue stays recorded until it is released, and would then block or replace the slots' copy. For the same reason, a node does not wait for archive events that every member has trimmed. The first version also stopped waiting after one failed request to each, which a tester noticed by reading.

**Cost.** Events that both need are stored twice, within the log's limit. `/health` is 503 during the copy.

**Test.** `SlotRebuildIT`.
