# A deferrable unique constraint stopped a subscription

Status: fixed

**Found by** an independent tester (a model), with `deferrable_unique_stops_subscription` and `subscription_refuses_deferred_constraint`.

**Symptom.** `SET position = position + 1` got 23505 at each retry. A table with an `INITIALLY DEFERRED` constraint and an ordinary owner
got 42501.

**Cause.** Each row change is a statement, so an immediate check ran between the rows of the publisher's one statement. A deferred check was
refused in the restricted operation.

**Fix.** A subscription checks such a row at once, whatever the mode, and again at commit only if it has a duplicate. That check runs as the
table's owner. `SET CONSTRAINTS ALL DEFERRED` would keep a check in memory for every row of a copy, and delay constraint triggers.

**Cost.** One more lookup for a row with a transient duplicate.

**Test.** `SubscriptionIT.checksDeferrableConstraintsAtTheEndOfThePublishersTransaction`.
