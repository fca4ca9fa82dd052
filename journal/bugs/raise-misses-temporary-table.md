# The raise to version 5 changed a function that a temporary table had stored results of

Status: open

**Found by** an independent tester (a model).

**Symptom.** A session kept a temporary table through the raise. Its stored generated column had `É` where its function now returned `é`, and a check refused a row equal to one that the table had.

**Cause.** `Version4Routines` finds the routines to mark in the catalog. A temporary table's definition is state of its session.

**Fix.** The search also starts from the routines that sessions have claimed in `TemporaryStorage`, as a coordinator of 8459effd does too. With three nodes, tables that were created under either release's coordinator kept their results.

It remains for a table whose creation is uncommitted at the raise, since so is its claim. Its indexes are safe, because queries ignore them until `REINDEX`. Two designs for it were rejected without being built:

| Design | Why not |
|---|---|
| Lock every routine, and so wait for uncommitted claims | The raise would hold the schema lock, and block all DDL, until an application's transaction ends |
| Mark the routine only in that session | The session would then write entries under the old rules to a permanent index that others have built under the new ones |

**Cost.** One scan of the claims for each database with routines. A routine that only a temporary table's default calls is marked too, and the mark outlasts the table.

**Test.** `Version5ResultsTest.temporaryTableKeepsItsResults`. `temporaryTableOfAnOpenTransactionKeepsItsResults` is expected to fail.
