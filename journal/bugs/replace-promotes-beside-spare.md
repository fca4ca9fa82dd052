# member replace promoted a node after a spare had replaced the old one

Status: fixed

**Found by** an independent tester (a model), in the code.

**Symptom.** If a spare replaced OLD while the command waited for NEW to catch up, it promoted NEW too, and left one voter too many.

**Cause.** It looked OLD up only at its start.

**Fix.** It does so before each attempt, and fails with NEW as a learner once OLD is gone. A replacement between that check and the promotion still leaves an extra voter, and the command then fails to remove OLD.

**Failed attempts.** None.

**Cost.** None.

**Test.** `GrowthIT.replacementPromotesNoOneOnceTheOldVoterIsGone`.
