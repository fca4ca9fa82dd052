# The new limit on the log refused bulk loads larger than --max-log-size

Status: fixed

**Found by** an independent tester (a model), with `bulk_load_aborts_own_transaction.py`. It came from [the fix for open transactions](open-transaction-fills-every-disk.md), and was never released.

**Symptom.** A large `COPY`, `CREATE TABLE AS` or `CREATE INDEX` got 53100 if its transaction had written before it, with gigabytes free.

**Cause.** A bulk load commits its batches under other IDs, so they counted as other transactions' log.

**Fix.** A request for an abort says which limit is exceeded, and the coordinator applies only that of the disk to a transaction with a bulk load.

**Cost.** Such a transaction can hold more log than `--max-log-size`, as before.

**Test.** `LogLimitAbortTest.limitRollsBackAnIdleTransactionButNoBulkLoad`.
