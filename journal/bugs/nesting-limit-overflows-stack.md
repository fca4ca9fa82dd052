# Expressions within the nesting limit overflowed the stack

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** On a new process, a sum of 990 terms got 54001 in `WHERE`, in a `CHECK` and in `pg_get_viewdef`. Its view blocked the
rename of its table.

**Cause.** Such a tree needs more than the default stack of 1 MiB until the code is compiled.

**Fix.** The launcher gives a node 4 MiB stacks.

**Cost.** Only the pages that a thread touches are resident.

**Test.** `DeepExpressionIT`.
