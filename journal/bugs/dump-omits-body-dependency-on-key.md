# `pg_depend` lacked the keys that a body needs

Status: fixed

**Found by** an independent tester (a model), with `dump_omits_body_dependency_on_key.py`.

**Symptom.** A dump created a function before the primary key that its `GROUP BY` or `ON CONFLICT ON CONSTRAINT` needs.

**Cause.** Only views had that dependency.

**Fix.** `BindingTrace` records the keys, and `DependencyRows` lists them. Nothing is stored, so existing functions have them too.

**Cost.** Reading `pg_depend` binds each unquoted body that contains GROUP or CONSTRAINT.

**Test.** `DumpStatementTest.bodyDependsOnTheKeysThatItNeeds`.
