# A prepared statement's enum literal follows the label's name

Status: documented difference

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** After two renames gave a label's name to another, the statement matched that one. PostgreSQL keeps the first label.

**Cause.** A prepared statement is kept as text and bound again for each catalog. Its result is that of the same text, sent anew.

**Fix.** None. `SqlEngine.resolveLiterals` fixes a value by writing it as text, and a label has no text but its name.

**Failed attempt.** fd1b3d24 put a comment with the OIDs of its labels before each enum literal, and read the client's text again
after a change of the statement's tables. It was reverted, because it [kept the old label after an acknowledged
migration](prepared-enum-literal-misses-acknowledged-ddl.md), and after the `GRANT` or `ANALYZE` at which PostgreSQL reads the text
again. An exact fix must decide that where the statement runs, with the catalog that it runs on. Rewriting the names on the
session's node has the same flaw: that node can learn of a rename later than the coordinator.

**Cost.** None.

**Test.** None, since [PostgreSQL has no single result](../../docs/compatibility.md#where-postgresql-has-no-single-result) either.
