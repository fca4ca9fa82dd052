# Planning and some functions ran on past statement_timeout

Status: fixed

**Found by** an independent tester (a model), as part of KL13.

**Symptom.** 50,000 aggregates, grouping keys, set-returning calls or whole-row references, a `gcd` of the largest
numbers, and a large `EXECUTE` in a `DO` block still ran seconds after the timeout.

**Cause.** The binder checked for an interrupt once for each query, and several of its steps were quadratic.
`BigInteger.gcd` is one call, and a `DO` block did not check between statements.

**Fix.** The binder checks after each 64 expressions, and a block before each statement. Ordering set-returning calls,
checking DISTINCT ON, and searching for field selections are now linear. `gcd` and `lcm` take steps of Euclid's
algorithm down to 4,096 bits. Binding aggregates and grouping keys is still quadratic, but can be cancelled.

**Cost.** Not measured. On a busy machine, these statements ended within 1.1 s of their timeout.

**Test.** `LongComputationTest`.
