# psqlODBC reported a commit of a transaction that was lost in SQLDescribeCol

Status: fixed

**Found by** an independent tester (a model): `odbc_describe_hides_lost_transaction.py`.

**Symptom.** Every call succeeded, the commit included, and the rows were missing. It took a failover, or only a conflict with a deferred INSERT.

**Cause.** `SQLDescribeCol` queries `pg_attribute` and ignores the error. That query got the 40001, and COMMIT of the failed block got the tag
ROLLBACK, which the driver returns as success.

**Fix.** COMMIT repeats the error that failed its block, if any query could have got it: 40001, 57P03, class 53, or another that came with the loss
of the whole transaction. After a statement's own error, such as 23505, the tag is still ROLLBACK. So it is for `COMMIT AND CHAIN`: the first attempt
ended the chain, and a script then stored half a transfer (`commit_and_chain_drops_next_block.py`). [A timeout](odbc-describe-hides-timeout.md) is not covered.

**Cost.** A client that ends such a block with COMMIT gets the error twice, where PostgreSQL gives it once.

**Test.** The tests of COMMIT in `DriverQueryFailureTest`. None provokes class 53.
