# `transaction_deferrable` always showed `off`

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** It did so after `SET transaction_deferrable = on`, `BEGIN DEFERRABLE`, and with `default_transaction_deferrable`.

**Cause.** The mode changes no result here, so it was parsed and dropped.

**Fix.** It is a local value of the session's settings, which also reaches the coordinator. Earlier releases accept the name. Unlike
PostgreSQL, Quorate still lets the mode change after the first query.

**Cost.** A deferrable transaction sends its settings to the coordinator.

**Test.** `TransactionModesTest.deferrableModeLastsForItsTransaction`.
