# A row lock ignores a `lock_timeout` from its statement's SET list or subquery

Status: documented difference

**Found by** an independent tester (a model), with `lock_timeout_in_set_or_subquery_ignored.py`.

**Symptom.** A statement with `set_config('lock_timeout', '20', true)` in an `UPDATE`'s `SET`, or in a subquery of a locking select list, went on
waiting for its row. PostgreSQL 15 gives 55P03.

**Cause.** These expressions are evaluated after the row lock. [The earlier fix](select-list-lock-timeout-ignored.md) covers only a call in the select list itself.

**Fix.** Not attempted. It would reorder evaluation and locking in updates, and `SET LOCAL lock_timeout` before the statement works.

**Test.** None, since [PostgreSQL has no single result](../../docs/compatibility.md#where-postgresql-has-no-single-result) either.
