# ON CONFLICT did not find a partial index whose predicate it implied

Status: fixed

**Found by** an independent tester (a model), with `conflict_predicate_inference.sql`.

**Symptom**: 42P10 for `is_active = true`, or an `IN` list in another order.

**Cause**: Inference required equal conjuncts.

**Fix**: `Implications` proves implication over `AND`, `OR`, lists, Boolean equalities, constant bounds and strict
operators. It also replaces the planner's weaker proof. It accepts a few true implications between two `OR`s that
PostgreSQL cannot prove.

**Cost**: Not measured.

**Test**: `ScriptTest` with `conflict-inference.sql`, and `DifferentialIT.partialIndexPredicatesMatchPostgres`.
