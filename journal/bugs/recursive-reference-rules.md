# Recursive queries did not follow PostgreSQL's rules for a self-reference

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** A reference on the nullable side of an outer join recursed without end, where PostgreSQL gives 42P19. Mutual
recursion ran or gave XX000, and `FOR UPDATE` in the recursive term ran; both get 0A000 there. Valid uses of `EXCEPT`, `INTERSECT`
and an aggregate over a subquery got 42P19.

**Cause.** `CteBinding` lacked those checks, and looked for aggregates in the plan, where set operations have them too.

**Fix.** It checks the syntax around the reference, and the aggregates of the reference's own query level. Stored views are exempt
from the new refusals, so that they stay readable.

**Cost.** None.

**Test.** `ScriptTest`, with `recursive-references.sql`.
