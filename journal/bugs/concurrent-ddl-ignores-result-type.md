# Concurrent DDL ignored a function's result type

Status: fixed

**Found by** an independent tester (a model), with `concurrent_ddl_ignores_result_type.py`.

**Symptom.** A new check that selects a field of a function's result and the rename of that field both committed. Every write then got
42703.

**Cause.** A routine names its types by OID, and so lists no used types.

**Fix.** See [the index on a function](definition-does-not-lock-through-function.md).

**Cost.** The rename waits, and then gets 2BP01.

**Test.** `SchemaChangePairTest`.
