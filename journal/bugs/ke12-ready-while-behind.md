# A node that was behind reported ready, and a removed node was not told

Status: fixed

**Found by** the operator trial (a model), as KE12.

**Symptom.** A restarted node answered 200 on `/health` while 10,000 events behind. A removed node's sessions waited 5 s for 57P03.

**Cause.** Readiness allowed a lag of 500,000 events, however long they took. The coordinator only stops sending to a removed node.

**Fix.** `ApplyLagMonitor` measures the lag in time: a process is ready once it applies commits within a second, and no longer when one takes five. A node that has had no
coordinator for an election timeout asks the voters for their configuration, with a message that every release answers, and refuses work at once if a later one lacks it.

**Cost.** A follower that applies one commit for over five seconds answers 503 meanwhile.

**Test.** `LogRetentionTest.restartedFollowerIsNotReadyBeforeItHasAppliedWhatItMissed` and `followerIsNotReadyOnceItIsFiveSecondsBehind`; `MembershipTest.removedVoterOrLearnerFindsOut`.
