# A join under `ROLLUP` was said to take quadratic time

Status: refuted

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** Not reproduced, and the original query is lost. Sixteen queries with inner, outer, semi and anti joins of 20,000 to
40,000 rows under grouping sets each gave PostgreSQL's number of groups within a timeout of 3 s.

**Cause.** Unknown. The list of sets is a member of the join graph, so it can change the join order.

**Fix.** None.

**Cost.** None.

**Test.** None.
