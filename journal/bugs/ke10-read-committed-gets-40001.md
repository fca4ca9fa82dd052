# READ COMMITTED can get 40001 with no failover

Status: open

**Found by** an independent reviewer (a model), from the docs: KE10.

**Symptom.** A statement that has called `setval`, taken a session-level advisory lock or streamed gets 40001 where
another would run again. With `setval` it was reproduced for a row that moves, and for a schema change.

**Cause.** A statement that meets such a change is planned and run again, which these cannot be.

**Fix.** The [full recheck](kb4-read-committed-reruns.md) ended the reruns for changed and moved rows. Still open: a
schema change that commits before the statement's first lock on a further table or sequence, and a move whose history is
pruned. For a table, continuing with an obsolete plan could corrupt an index, whereas the error is safe.

For a sequence, a prototype took the lock without the check of the schema, and read the newest definition at each call. It passed
the test, and one with `RESTART`; after `DROP` it gave 40001. It was dropped. It keeps the older roles, and leaves a held lock that
no check has followed, so any other use of the old definition would draw from it unnoticed. The seeded simulator has neither
`setval` nor `ALTER SEQUENCE` to show that there is none, and a duplicate value is worse than this error.

**Cost.** None.

**Test.** `ReadCommittedRerunTest`, where `statementContinuesAfterAChangeOfASequenceThatItHasYetToUse` is expected to
fail.
