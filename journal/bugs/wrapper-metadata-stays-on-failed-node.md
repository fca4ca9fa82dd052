# `DatabaseMetaData` did not follow its connection to another node

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** After the node's failure, metadata queries threw pgjdbc's 08006 or 57P01, which the documented retry loop does not retry.

**Cause.** `getMetaData` returned the physical connection's object.

**Fix.** It returns a proxy whose calls run like the connection's getters: on the next node between transactions, and with 40001 in one.
Its `getConnection` returns the wrapper.

**Cost.** `PgDatabaseMetaData` needs `unwrap` instead of a cast.

**Test.** `JdbcWrapperIT.metadataFollowsItsConnection`.
