# A correlated subquery called its volatile set-returning function once for each outer row

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** A slot's changes, or the rows that a function deleted, were consumed for the first outer row, and missing for the others.

**Cause.** The rows of such a function in `FROM` were kept only beside a correlated neighbor in `ROWS FROM`.

**Fix.** They are kept wherever the node can run again, as in PostgreSQL.

**Cost.** The memory or temporary file of those rows.

**Test.** `ProceduralCodeTest.volatileFunctionInACorrelatedSubqueryRunsOnce`.
