# The deferred check of an updated child ran too early

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** A transaction inserted a child, queued a deferred trigger that adds the parent, and updated the child. Its commit failed with 23503, where PostgreSQL's succeeds.

**Cause.** Since [checks are ordered among triggers](deferred-triggers-precede-checks.md), the insertion's check ran before the trigger. PostgreSQL skips the check of a replaced
version, and checks the new one at the position of the update.

**Fix.** An update or deletion in a table leaves the earlier checks of its children to the final run, after the last trigger. A check has only the parent's key, and
adding the child's would take memory for every deferred row.

**Cost.** If the update or deletion was of another row, a commit can succeed where PostgreSQL gives 23503. The constraint holds then, as a trigger has added the parent. [A later fix](deferred-check-follows-another-rows-update.md) tracks the rows.

**Test.** `ScriptTest` with `deferred-order.sql`.
