# A prepared statement's enum literal follows the label's name

Status: open

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** After two renames gave a label's name to another, the statement matched that one. PostgreSQL keeps the first label.

**Cause.** A prepared statement is kept as text and bound again for each catalog. Its result is that of the same text, sent anew.

**Fix.** None was attempted. `SqlEngine.resolveLiterals` fixes a value by writing it as text, and a label has no text but its
name.

**Cost.** None.

**Test.** `PreparedStatementChangeTest.enumLiteralKeepsItsLabelThroughRenames`, expected to fail.
