# A `setSchema` that met its node's failure survived the rollback

Status: fixed

**Found by** an independent tester (a model): `schema_set_in_lost_transaction_leaks.py`.

**Symptom.** Under HikariCP with no schema and without autocommit, a borrower ran a query, lost its node, called `setSchema`, got 40001 and
rolled back. The next borrower's INSERT committed in that schema.

**Cause.** The wrapper recorded every setter of a lost transaction as committed, in case it was a pool's reset.

**Fix.** `setSchema` and `setClientInfo` are part of the lost transaction, as if the node had failed just after them. One case still takes
effect at once: a `setSchema` that replaces a committed one after the application has got an error. That is a reset, and undoing it would
restore the borrower's schema.

**Cost.** A reset that meets the failure inside an open transaction is undone too, as it already was if the failure came just after it.

**Test.** `JdbcWrapperIT.schemaThatMeetsAFailureEndsWithItsTransaction` and `schemaAfterAReportedLossSurvivesOnlyAsAReset`.
