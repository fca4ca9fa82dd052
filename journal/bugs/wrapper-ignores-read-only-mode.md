# The wrapper did not follow `readOnlyMode` in autocommit

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** After `setReadOnly(true)`, an autocommit write got 25006, where pgjdbc's default mode applies only to transactions.
With `readOnlyMode=always`, a write on a terminated session got 57P01 instead of 40001.

**Cause.** The wrapper adds a transaction block, which pgjdbc began as `READ ONLY`. In the mode `always`, leaving autocommit sends a
statement, whose error was not translated.

**Fix.** The wrapper clears the flag for its own block unless the mode is `always`, and translates that statement's errors.

**Cost.** An application that relied on the 25006 needs `readOnlyMode=always`, as with pgjdbc.

**Test.** `JdbcWrapperIT.readOnlyAppliesOnlyToTransactionsByDefault` and `readOnlyModeAlwaysRefusesAutocommitWritesOnEachNode`.
