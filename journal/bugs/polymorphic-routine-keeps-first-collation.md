# A polymorphic routine kept the collation of its first call

Status: fixed

**Found by** an independent tester (a model): `marked_polymorphic_routine_depends_on_call_order.py`.

**Symptom.** After a call with `COLLATE "C"` text, an index on the same PL/pgSQL function got a wrong key and missed its row. 8459effd has the bug too.

**Cause.** A polymorphic parameter has its argument's collation, but `DataType.equals` ignores it, so both calls had one `RoutineCache.Key`.

**Fix.** The key has the collations of the parameter and result types, at every cluster version.

**Cost.** One more compiled form for each collation. Keys that were already wrong stay until `REINDEX`.

**Test.** `Version5ResultsTest.markedPolymorphicRoutineHasTheCollationOfEachCall`.
