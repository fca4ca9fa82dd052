# A restore changed the operand types of an altered routine

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** After `ALTER FUNCTION ... IMMUTABLE` of a `RETURN` body with `NULLIF` over a domain, a restore chose another overload and stored other generated values.

**Cause.** A standard body's operand types follow its volatility at creation, and a dump had only the current volatility.

**Fix.** A dump has a comment with the body's rule if its attributes imply the other one, like [the mark of version 4](dump-omits-rules-mark.md). `CREATE FUNCTION` reads it.

**Cost.** After the raise, dumps have that comment for each earlier standard body that is neither immutable nor marked.

**Test.** `Version5ResultsTest.restoredStandardBodyKeepsItsOperandTypesAfterAChangeOfVolatility`.
