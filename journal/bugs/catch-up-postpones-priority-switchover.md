# A member's catch-up postponed the switchover to a preferred voter

Status: fixed

**Found by** an independent tester (a model), with `lagging_learner_postpones_priority_switchover.py`.

**Symptom.** During a learner's rebuild, which takes hours at 2 TB, the preferred voter never took over.

**Cause.** The rule skipped a coordinator that sends bulk data, since a bulk load would outlast the drain. A catch-up counted too, although no drain waits for it.

**Fix.** Only a bulk load postpones that rule. The optional switchover for avoiding sessions still waits for both.

**Cost.** The catch-up continues under the successor, as after a failover.

**Test.** `PlacementTest.catchUpOfAnotherMemberPostponesNoSwitchover`.
