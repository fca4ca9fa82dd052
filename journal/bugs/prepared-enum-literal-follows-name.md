# A prepared statement's enum literal followed the label's name

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** After two renames gave a label's name to another, the statement matched that one. PostgreSQL keeps the first label.

**Cause.** A prepared statement is kept as text and bound again for each catalog, and a label has no text but its name.

**Fix.** From cluster version 5, each enum literal gets a comment with the OIDs of its labels and the digest of the statement's tables
(`EnumLiterals`). The node that plans the statement uses the OIDs only if the digest holds in its own catalog, and otherwise the names. The
digest now covers privileges and analyzed row counts, after whose change PostgreSQL reads the text again too. The first attempt, fd1b3d24, left
that decision to the session's node, [which can lag](prepared-enum-literal-misses-acknowledged-ddl.md), and was reverted. Two cases still follow
the name: a composite literal that also has a date or a time, and a rename that follows a change of the table before the session's node has
applied that change.

**Cost.** Parse of such a statement waits for a quorum. Each Bind reads the applied schema version, and the statement is analyzed once after each
schema change. The digest changes at the raise, so prepared literals are then read again. Not measured.

**Test.** `PreparedStatementChangeTest.enumLiteralKeepsItsLabelThroughRenames`, `everyFormOfEnumLiteralKeepsItsLabel`,
`enumLiteralKeepsItsLabelInRowsAndRanges` and `PreparedLiteralLagTest.enumLiteralIsReadAgainAfterAnUnappliedCommand`. `PreparedStatementChangeTest.enumLiteralKeepsItsLabelInARowWithADate` is expected to fail.
