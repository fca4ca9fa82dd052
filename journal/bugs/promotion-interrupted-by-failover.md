# A promotion that a failover interrupted could leave no coordinator

Status: fixed

**Found by** a developer (a model), in the code: KC4. The simulator reproduced it.

**Symptom.** A successor inherited an uncommitted promotion. All nodes then lost power, and the successor its disk. The learner had the best log without its promotion, so it could neither stand nor confirm another log.

**Cause.** [The earlier fix](../evidence-before-growth.md#an-interrupted-promotion) holds back the events before a promotion until they commit, but only in their own term. Later they commit with the opening event, which can need the learner.

**Fix.** The successor holds them back until the rest of a majority has synced them, which any commit needs anyway. With three or four earlier voters that is two disks, so one survives. No commit rule changes.

**Failed attempts.** None. Ignoring the learner's better log was rejected again, since it is the only evidence of a commit after two lost disks.

**Cost.** Such a takeover takes one more round trip and sync, if it needs the learner. One or two voters tolerate no lost disk, and gain nothing.

**Test.** `InterruptedPromotionTest.votersElectACoordinatorAfterAFailover` and `successorCompletesThePromotionWithABareMajority`.
