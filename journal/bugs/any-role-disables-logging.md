# Any role could turn off log_statement

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** A role hid its statements from the log that an administrator had configured.

**Cause.** Only `ALTER ROLE ... SET` knew which settings need a superuser.

**Fix.** `SET`, `RESET`, `set_config` and the login check the same list. Such a `SET` now reads the catalog.

**Test.** `superuser-settings.sql`, `RoleDdlTest`.
