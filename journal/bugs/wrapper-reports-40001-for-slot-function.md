# The JDBC wrapper reported 40001 for a call that had changed a replication slot

Status: fixed

**Found by** an independent tester (a model), with `wrapper_reports_40001_for_slot_function.py`.

**Symptom.** A lost reply to `pg_create_logical_replication_slot` or `pg_drop_replication_slot` gave 40001, with the slot created or dropped.

**Cause.** `SqlKind` took every `pg_` function that it did not list for a read.

**Fix.** It lists the functions that change slots or reset statistics. An autocommit write whose text calls such a function gets 08007 too, unless it is known to have committed.
A call inside a routine or a view still gets 40001 if the node fails: the transaction has not committed, and no reply can tell of the effect.

**Cost.** None measured.

**Test.** `SqlKindTest`, `JdbcWrapperIT.writeWithAnImmediateEffectIsNeverReportedAsRetryable`.
