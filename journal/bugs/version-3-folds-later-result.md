# A constant had version 4's result at version 3

Status: fixed

**Found by** an independent tester (a model), as a lead.

**Symptom.** `date_trunc` of a constant in the zone `MSK` differed from that of an equal column, and from the earlier release's.

**Cause.** The context of constant folding answered that the cluster has the newest results.

**Fix.** It refuses the question, so the expression is evaluated in its statement.

**Cost.** A constant in `MSK`, or a `timetz` in a named zone, is not folded.

**Test.** `Version3UpgradeTest.constantHasTheResultOfTheClustersVersion`.
