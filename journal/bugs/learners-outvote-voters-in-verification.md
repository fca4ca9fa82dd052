# Learners could outvote the voters in a verification

Status: fixed

**Found by** an independent tester (a model), in the code. It was not run on real processes.

**Symptom.** With four learners that were copied from one divergent voter, the four intact voters would all rebuild at once, from the divergent rows.

**Cause.** `Verification.findOutvotedNodeIds` needed a majority of all members.

**Fix.** It needs a majority of the voters, so those that rebuild are a minority of them.

**Failed attempts.** None.

**Cost.** Learners no longer break a tie. The mismatch is still reported.

**Test.** `VerificationTest.learnersOutvoteNoVoter`.
