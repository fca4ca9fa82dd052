# A subscription ignored sslrootcert under sslmode=require

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** It applied the rows of a publisher whose certificate that root had not signed. libpq refuses the same string.

**Cause.** pgjdbc reads the root only in the modes `verify-ca` and `verify-full`.

**Fix.** `require` with a root means `verify-ca`, and `sslrootcert=system` means `verify-full` with the JVM's trust store.

**Cost.** Such a subscription stops if a node lacks the file.

**Test.** `ConnectionStringTest.verifiesTheServerWhereLibpqDoes`.
