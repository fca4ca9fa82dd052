# An index rebuild ran the table owner's function under another role's search path

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** A role that alters its own type or function makes Quorate rebuild other roles' indexes, as their owners. An unqualified name in
such an index's function then denoted the altering role's function.

**Cause.** `SecurityContext.runRestricted` changed the role, but kept the session's search path.

**Fix.** If the caller is no member of the owner, the operation has the database's default search path, with the temporary schema last.

**Cost.** An index function that needs another path must have a `SET` clause for such a rebuild to succeed.

**Test.** `CodeRoleTest.ownersCodeIgnoresTheSearchPathOfAnotherRole`.
