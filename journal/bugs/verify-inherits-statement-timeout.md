# A default statement_timeout canceled verify

Status: fixed

**Found by** an independent tester (a model), with `verify_inherits_statement_timeout.py`.

**Symptom.** With the manual's example default, `quorate verify` could not compare a large table.

**Cause.** The commands' sessions took the defaults of their role and database.

**Fix.** Every operator command connects with `statement_timeout` and `lock_timeout` of 0, as `pg_dump` does.

**Cost.** None.

**Test.** `MaintenanceIT.showsOpenTransactionsAndRefusesBadRequests`.
