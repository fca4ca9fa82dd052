# A long password held the schema lock and could not be canceled

Status: fixed

**Found by** an independent tester (a model), with `password_normalization_blocks_all_ddl.py`. The other loops are from
KL13.

**Symptom**: `ALTER ROLE ... PASSWORD` with 2,000,000 combining marks ran past its timeout and blocked all DDL. So did
200,000 enum labels, 20,000 checks, and a graph of 70 roles.

**Cause**: `java.text.Normalizer` is quadratic in a run of marks, and cannot be interrupted. The other loops were
quadratic, cubic and exponential, and none checked for an interrupt.

**Fix**: A password has at most 16,384 characters. `DdlContext.getCatalog`, which each step of a schema change calls,
checks for an interrupt. Labels and constraint names use sets, and each role is visited once.

**Cost**: A longer password gets 54000.

**Test**: `SchemaLockTest`.
