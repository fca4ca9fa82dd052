# Some differences from PostgreSQL were documented instead of removed

Status: open

**Found by** an independent reviewer (a model), who compared docs/compatibility.md with its version at d28f5e9.

**Symptom.** That version promised PostgreSQL's results except as it listed. These cases were listed later, and were not in the known issues.

| Difference | Why it remains |
|---|---|
| Five pairs of types in a foreign key get 0A000 | [Not implemented](foreign-key-to-a-narrower-type.md) |
| Renaming what another session's temporary table names gets 55006 | [It would change the expression's meaning](rename-breaks-temporary-expressions.md) |
| `'1day2h'::interval` and `trunc('1')` are accepted | [Released definitions can contain them](time-input-with-offset.md) |
| A prepared statement outlives a change of a column's length | [Writers must continue when a column is widened](prepared-statement-swaps-columns.md) |
| A prepared statement uses a later temporary table of the same name at once | [PostgreSQL's choice depends on its plan cache](prepared-statement-follows-temporary-table.md) |
| New time zone rules change stored generated values | [Every node must compute the same value](generated-column-uses-follower-time-zone.md) |
| An update does not check unchanged foreign keys; an exclusive holder's shared advisory try succeeds behind a waiter; a permanent definition cannot name a temporary object | No attempt is recorded |

**Cause.** See each entry.

**Fix.** None. [Known issues](../../docs/known-issues.md) lists those that give another result or an error.

**Cost.** None.

**Test.** `KnownDifferencesTest.timestamptzCanReferToADate` and `sequenceOfATemporaryDefaultCanBeRenamed` are expected to fail.
The other foreign keys to narrower types now work (`foreign-key-types.sql`).
[Nested subqueries](nested-subquery-rechecked-after-lock-wait.md) and [the extra volatile call](volatile-call-missing-after-last-set-row.md) have since been fixed.
