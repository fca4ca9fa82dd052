# Three large COPYs into empty tables at once got 53200

Status: fixed

**Found by** an independent tester (a model), with `parallel_copy_limited_by_memory.py`.

**Symptom**: One of three loads of 130 MB failed at `--memory 1g`.

**Cause**: Each became a bulk load only at half of its own limit, but all share one budget.

**Fix**: For a transaction that is not small, the threshold counts the memory of all transactions. The loads then take
the schema lock in turn.

**Cost**: Beside other large transactions, a COPY into an empty table takes the table and schema locks earlier.

**Test**: `BulkLoadLimitTest.succeedsWhileAnotherTransactionHasMostOfTheBudget`.
