# A subscription ignored sslrootcert under sslmode=require

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** It applied the rows of a publisher whose certificate that root had not signed. libpq refuses the same string.

**Cause.** pgjdbc reads the root only in the modes `verify-ca` and `verify-full`.

**Fix.** `require` with a root that exists means `verify-ca`, and `sslrootcert=system` means `verify-full` with the JVM's trust store.

**Cost.** As in libpq, a node that lacks the file does not verify. A first version refused to connect then, which stopped migrations whose path was of the operator's machine.

**Test.** `ConnectionStringTest.verifiesTheServerWhereLibpqDoes`.
