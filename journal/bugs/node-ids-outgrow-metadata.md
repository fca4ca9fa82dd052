# A cluster that kept replacing nodes would outgrow its metadata

Status: fixed

**Found by** an independent tester (a model), in the code. It was not run on real processes.

**Symptom.** From about 337 node IDs in a cluster's life, the high-water mark is not stored, so a kill counts as a reboot. From about 1,360, the metadata
cannot be written, which would halt every node that hears of the next ID.

**Cause.** `IncarnationVector` has an entry for every ID that has ever sent a message, and both records have a fixed size.

**Fix.** At 300 entries, a node ignores a non-member with a new ID, and `member add` asks for the ID of a removed member. That node counts as the old one with an empty disk.

**Failed attempts.** None. Dropping entries was rejected, since `Witnesses` relies on the vector to name every node that may have voted.

**Cost.** The limit of 300 IDs. A larger record would be a new disk format.

**Test.** `MembershipTest.limitsTheNodeIdsButReusesThoseOfRemovedMembers`.
