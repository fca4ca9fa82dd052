# A statement that began before a `REVOKE` read rows from after it

Status: fixed

**Found by** an independent tester (a model), in the code.

**Symptom.** A query waited for `pg_advisory_xact_lock` between its lookups. Meanwhile its role lost `SELECT`, and another session inserted a row. The query counted that row.
So did one whose snapshot caught up because it held back too much history, at either isolation level. PostgreSQL's statement keeps its snapshot.

**Cause.** A statement's snapshot on the coordinator moves if its reads still hold, and a change of privileges invalidates no read.

**Fix.** A schema change marks each role that may lose read access by it (`ReadAccessLosses`), and a statement declares the role of its plan. Its snapshot does not catch up past such a mark.
If it has to move, the statement runs again and checks its privileges. A view's owner is not declared, so its loss marks every role but the superusers.
Unless the role itself has changed, the mark counts only if the statement also uses a relation that has lost a reader.

**Failed attempt.** The first version marked only roles. An independent tester (a model) showed that a `REVOKE ... FROM PUBLIC` in another database then failed a long `COPY`,
with `unrelated_revoke_fails_long_copy.py`. A `COPY FROM` now declares no reader.

**Rejected.** The existing mark of all privileges would stop every long statement at each replaced function. A mark for each table alone would do so whenever
a credential manager revokes everything from an expired role.

**Cost.** One comparison for each statement. A statement that cannot run again gets 40001 if it must move past its role's loss of a membership or attribute, or of `SELECT` on a relation that it uses.

**Test.** `RevokedReaderTest`, whose cases of a loss counted the row before. Two cases of an unrelated loss failed with the first version.
