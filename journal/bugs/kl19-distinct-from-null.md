# `json IS DISTINCT FROM NULL` was refused

Status: fixed

**Found by** an independent tester (a model): KL19.

**Symptom.** It got 42883, which PostgreSQL does not give.

**Cause.** The binder looked for an equality operator. PostgreSQL turns a comparison with the NULL literal into a null test.

**Fix.** So does `OperatorBinder`. A row keeps the general test, since `IS NULL` looks at its fields.

**Cost.** None.

**Test.** `DistinctFromNullTest`.
