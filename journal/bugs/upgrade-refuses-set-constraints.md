# Under a coordinator of 0.1.0, a write after SET CONSTRAINTS got 0A000

Status: fixed

**Found by** an independent tester (a model): `upgrade_refuses_set_constraints.py`.

**Symptom.** Both earlier releases ran that transaction.

**Cause.** A regression, never released. As a transaction's first statement, `SET CONSTRAINTS` runs on the session's node, and
0.1.0 ignores the modes in a forwarded session.

**Fix.** At cluster version 1 the statement starts the transaction on the coordinator, which then has the modes.

**Cost.** At that version it fixes the transaction's snapshot, as it did in the earlier releases.

**Later.** Since [cluster version 4](../cluster-version-4.md), these releases cannot share a cluster with a later one, so the code and the tests for that are deleted.
