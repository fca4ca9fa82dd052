# Through the wrapper, an autocommit UPDATE of a whole table never succeeded beside inserts

Status: fixed

**Found by** an independent tester (a model), with `wrapper_whole_table_update_never_succeeds.py`.

**Symptom.** It got 40001 after 20 attempts, where pgjdbc succeeds.

**Cause.** The wrapper retries in blocks of its own, and a node locked the table only in the attempts that it counted itself.

**Fix.** From its fifth attempt, the wrapper sets `quorate.exclude_writers` for the transaction, and the node takes the same lock. Earlier releases accept and ignore that custom setting.

**Cost.** The table's other writers wait for that attempt and its commit. Not measured.

**Test.** `JdbcWrapperIT.autocommitUpdateOfAWholeTableSucceedsBesideSteadyInserts`.
