# A subscription's triggers saw many transactions as one

Status: fixed

**Found by** an independent tester (a model), with `subscription_merges_trigger_transactions`.

**Symptom.** A history trigger kept a few of 200 versions.

**Cause.** Only deferred work ended a group of transactions early.

**Fix.** A change to a table with a `REPLICA` or `ALWAYS` trigger, or with a default for an unpublished column, also ends it.

**Cost.** One local commit for each such transaction.

**Test.** `SubscriptionIT.triggersHaveTheDatabasesSettingsAndOneTransactionOfThePublisher`.
