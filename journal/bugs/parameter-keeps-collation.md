# A parameter kept the collation of its first use

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** After `CASE ... THEN $1 ELSE c_collated_column END`, `upper($1)` left `é` unchanged.

**Cause.** `inferParameter` stored the whole type of that use.

**Fix.** It stores the default collation.

**Failed attempts.** None.

**Cost.** None.

**Test.** `ParametersTest.parameterDoesNotKeepTheCollationOfItsFirstUse`.
