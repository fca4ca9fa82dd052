# CREATE INDEX IF NOT EXISTS skipped the privilege check of the schema

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** A table's owner without `CREATE` on its schema got a notice where PostgreSQL gives 42501. It could not create an
index that way.

**Cause.** The check came after the test of the name.

**Fix.** `IndexDdl.define` checks first. The other `IF NOT EXISTS` statements already refuse such a role.

**Cost.** None.

**Test.** `ScriptTest` with `privilege-rules.sql`.
