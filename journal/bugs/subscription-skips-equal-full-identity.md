# A subscription skipped the change of a row that was equal to its identity, but not identical

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** Under `REPLICA IDENTITY FULL` with no local key, every `UPDATE` and `DELETE` of an older row was skipped after the publisher widened a `numeric` column's scale.

**Cause.** The lookup compared encodings, in which 2.5 and 2.50 differ. PostgreSQL uses each type's equality.

**Fix.** It still prefers an identical row, and otherwise takes the first equal one.

**Cost.** A second scan for a change whose row is missing or only equal.

**Test.** `SubscriptionIT.findsARowThatIsEqualToItsFullIdentity`.
