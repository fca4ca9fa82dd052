# `BETWEEN` refused a composite operand

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** `pair BETWEEN (1, 2) AND (3, 2)` got 42601.

**Cause.** The bounds were split into fields, and the operand was not.

**Fix.** From cluster version 5, such a bound is one value.

**Cost.** None.

**Test.** `SessionValueTest.compositeValueCanBeBetweenRows`.
