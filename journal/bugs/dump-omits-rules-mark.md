# A restored routine loses the rules of version 4

Status: fixed

**Found by** a developer (a model), as the cost of [hiding the mark](raise-mark-prevents-restore.md).

**Symptom.** If a marked routine's result depends on its arguments' collation, or a stable one's on an operand's domain, a restore computes other generated
values and keys.

**Cause.** The restored routine has PostgreSQL's rules.

**Fix.** A dump has the mark as a comment at the start of the body, and `CREATE FUNCTION` turns that into the mark again. PostgreSQL accepts it from any role.

**Rejected.** A `SET` clause broke restores into PostgreSQL. A comment that every session sees would make a tool that compares schemas replace the routine, which removes the mark.
So only a session with `synchronize_seqscans = off` sees it. `pg_dump` always sets that, while its `application_name` can be overridden.

**Cost.** The dumps before and after the raise differ by those comments. A dump from an earlier release has none.

**Test.** `Version5ResultsTest.restoredGeneratedColumnKeepsItsResult` and `restoredStandardBodyKeepsTheResultOfItsCheck`.
