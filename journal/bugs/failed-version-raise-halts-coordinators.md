# An error in the raise of the cluster version would halt each coordinator in turn

Status: fixed

**Found by** an independent tester (a model), in the code. No input that causes such an error is known.

**Symptom.** The raise rewrites stored definitions. An error in one would end the coordinator, and then each successor, which has the same catalog.

**Cause.** `ClusterUpgrader.run` treated every unexpected exception as a failure of the node.

**Fix.** The raise is one transaction, so its failure changes nothing. `RaiseBackoff` logs the error and tries again after 10 s, and the cluster serves at its old version.

**Failed attempts.** None.

**Cost.** Such an upgrade stays incomplete until the operator has corrected the definition that the log names.

**Test.** `RaiseBackoffTest`, which injects the error.
