# A foreign key's error showed an unreadable key of the parent

Status: fixed

**Found by** an independent tester (a model), with `foreign_key_error_shows_parent_key.sql`.

**Symptom.** The DETAIL of 23503 had a column of the deleted row that the role could not read.

**Cause.** `Violations.create` checked the privileges on the child, although the values are the parent's.

**Fix.** It checks the table whose values it describes.

**Cost.** None.

**Test.** `CodeRoleTest.foreignKeyErrorShowsOnlyAReadableParentKey`.
