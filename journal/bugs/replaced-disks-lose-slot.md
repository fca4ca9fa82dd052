# Replacing every disk in turn lost a replication slot

Status: fixed

**Found by** an independent tester (a model), with `replaced_disks_lose_slot.py` and `rebuilt_node_cannot_stream_wide_row.py`.

**Symptom.** After each node had been rebuilt once, a slot that the view called `reserved` gave 55000. A rebuilt node also could not get an event of 16 MB from its peers.

**Cause.** A rebuilt node only read the log before its snapshot on demand, so each rebuild removed one copy. The request's answer is JSON, whose parser refused strings of over 20 million characters.

**Fix.** `LogCopier` copies those events into a second log, `slot-log/`, in the log's own format; earlier releases ignore the directory. The node reports itself as not ready from a snapshot's installation until the copy is complete, or has stalled for 30 s.
The first version did so only from the first copied event, and an independent tester (a model) lost a slot in that gap of 0.1 to 0.7 s (`rebuilt_node_is_ready_before_slot_copy.py`).
The copy counts toward the log's limit, and is deleted once no slot needs it. If no node has the events, the slot becomes `lost` without a consumer's attempt.
That decision now also requires that the slot still needs them, since a lagging node can ask for events that have been confirmed elsewhere.

Sending the older log with the snapshot was rejected: it changes the peer protocol, and delays the replica's vote by up to the log's limit.

**Cost.** A rebuild transfers the slots' backlog, and `/health` is 503 for that long.

**Test.** `SlotRebuildIT`.
