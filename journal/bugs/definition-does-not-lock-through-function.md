# A new index or check did not conflict with a change of what its function uses

Status: fixed

**Found by** an independent tester (a model), with `definition_does_not_lock_through_function.py`.

**Symptom.** An index kept the values of a function that a concurrent transaction replaced. After a concurrent rename of a label or a field,
the table refused every write.

**Cause.** `ChangeFootprint.addUse` locked the called routine alone.

**Fix.** It also locks the signature's types. For an immutable routine it locks all that the reachable bodies name, and the names of their
overloads.

**Cost.** Such DDL waits for more. Names are matched as words, so some waits are needless.

**Test.** `SchemaChangePairTest`. Its pair with a new overload still failed after the first version of the fix, which locked only existing
objects.
