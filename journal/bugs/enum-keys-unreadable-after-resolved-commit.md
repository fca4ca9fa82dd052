# The enum keys of a resolved autocommit write could not be read

Status: fixed

**Found by** an independent tester (a model), by reading.

**Symptom.** An autocommit `INSERT` lost its node during the commit and succeeded. `getObject` on an enum column of its generated keys or `RETURNING` rows then got 08003.

**Cause.** pgjdbc looks up a type that is not built in at its first use, on the result's own connection.

**Fix.** The wrapper loads the types of the result's columns before it commits.

**Cost.** One or two queries for each such type and physical connection; not measured. Results that are read after an explicit `commit()` are not covered.

**Test.** `JdbcWrapperIT.enumResultsOfAResolvedAutocommitWriteAreReadable`.
