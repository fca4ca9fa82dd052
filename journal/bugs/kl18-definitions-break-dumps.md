# Two kinds of definition broke a dump

Status: fixed

**Found by** an independent tester (a model), as KL18.

**Symptom.** A dump with `uuid_generate_v4()` did not restore into PostgreSQL. A view that 0.1.0 accepted and this release
refuses, with a multidimensional `VARIADIC` or `interval '1 2'`, failed the whole `pg_dump`.

**Cause.** PostgreSQL has that function only in an extension. `pg_get_viewdef` binds the view, and passed on the error.

**Fix.** Under the empty search path of a dump, the function is printed as `gen_random_uuid()`. Other sessions see what was
written, since schema tools compare it. For a view that no longer binds, `pg_get_viewdef` warns and returns the stored text.

**Cost.** Such a view must still be replaced, and its own `CREATE VIEW` fails in a restore.

**Test.** `SystemCatalogsTest.dumpNamesTheUuidFunctionThatNeedsNoExtension`,
`MigrationTest.viewThatNoLongerBindsCanStillBeDumped`.
