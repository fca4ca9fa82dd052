# A view's whole row of a function WITH ORDINALITY gained later columns

Status: fixed

**Found by** the comparison of [leads](../leads/values.md) with PostgreSQL.

**Symptom.** After `ADD COLUMN` on the function's result type, `f::text` in the view gave `(1,7,1)` instead of `(1,1)`.

**Cause.** A view is stored as text. The change of a row type rewrote its stars and aliases, but not its whole rows.

**Fix.** That change wraps the call in a lateral subquery of the original columns, if the view uses the whole row.

**Cost.** `pg_get_viewdef` then shows the subquery. A view that has already gained a column keeps it.

**Test.** `views-of-functions.sql`.
