# A prepared statement's enum literal followed the label's name

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** After two renames gave a label's name to another, the statement matched that one, and after one rename it got 22P02.
PostgreSQL keeps the first label.

**Cause.** A prepared statement is kept as text and bound again for each catalog, and a label has no text but its name.

**Fix.** `SqlEngine.resolveLiterals` puts a comment with the OIDs of its labels before each enum or enum array literal. The binder
reads those labels under their present names, if they belong to the literal's type. As for a time literal, the client's text is read
again after a change of the statement's tables or of the search path. `pg_stat_activity` and the log show the client's text.

**Not chosen.** Rewriting the names on the session's node after a schema change: that node can learn of a rename later than the
coordinator that runs the statement. A new field of the request or a new syntax would need a cluster version, whereas an earlier
release ignores a comment and behaves as before.

**Cost.** Such a statement compares the schema version at each Bind, and is described again once after each schema change. The
position of an error that a later schema change causes can be off by the comments before it. PostgreSQL also reads the text again
after other events, such as `ANALYZE`; Quorate does not.

**Test.** `PreparedStatementChangeTest.enumLiteralKeepsItsLabelThroughRenames`, `everyFormOfEnumLiteralKeepsItsLabel` and
`enumLiteralIsReadAgainAfterItsTableChanged`.
