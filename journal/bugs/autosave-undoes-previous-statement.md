# With pgjdbc's autosave, a failed SAVEPOINT silently undid the previous statement

Status: fixed

**Found by** an independent tester (a model): `autosave_undoes_previous_statement.py`.

**Symptom.** Under `autosave=always`, statement 100,001 of a transaction got 54000, `commit()` returned, and row 100,000 was missing.

**Cause.** pgjdbc gives its savepoints one name, and rolls back to it after any error. After the refused SAVEPOINT, that name denoted the
savepoint before the previous statement.

**Fix.** A failed SAVEPOINT gives its error to the earlier savepoints of its name. A rollback to one keeps it for the next query and COMMIT.

**Cost.** Such a transaction can continue only from a savepoint of another name. So under `autosave=always`, an error in an open result set's unfetched row
fails the whole transaction, as `unfetched_row_error_fails_autosave_commit.py` shows. The silent loss was worse.

**Test.** `FailedSavepointRollbackTest.rollbackToTheNameOfAFailedSavepointKeepsTheError`.
