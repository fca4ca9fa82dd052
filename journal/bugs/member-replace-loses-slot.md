# Replacing every member in turn lost a replication slot

Status: fixed

**Found by** an independent tester (a model), with `member_replace_loses_slot.py`.

**Symptom.** A slot held 1.5 GiB. Three runs of `quorate member replace` took 4 s each, and then no member had its log.

**Cause.** A promotion looked only at the replicated log, while the learner was still [copying the slots' log](replaced-disks-lose-slot.md).

**Fix.** While a slot or an archive holds log, the coordinator asks the learner before a promotion, and refuses with 55000 unless it answers that it copies nothing. The commands already retry that refusal. The request needs cluster version 5.

A spare's automatic promotion does not wait: the voter that it replaces is already dead.

**Cost.** A promotion waits for the copy, or until that has stalled for 30 s.

**Test.** `SlotRebuildIT`.
