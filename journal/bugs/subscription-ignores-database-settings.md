# A subscription ignored the settings of its database

Status: fixed

**Found by** an independent tester (a model), with `subscription_ignores_database_settings`.

**Symptom.** A trigger stored the date in UTC.

**Cause.** The worker's session had only the built-in defaults.

**Fix.** It gets the settings of a login of the owner, with a fixed `search_path`, `role` and `session_replication_role`.

**Cost.** None.

**Test.** `SubscriptionIT.triggersHaveTheDatabasesSettingsAndOneTransactionOfThePublisher`.
