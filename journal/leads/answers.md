# Leads on wrong answers

| Lead | Verdict | Evidence |
|---|---|---|
| A READ COMMITTED statement runs again for a row in another partition (KW12) | Fixed | 40001, as in PostgreSQL. [Entry](../bugs/moved-row-reruns-read-committed.md) |
| It runs again for a key that changed in a spilled commit, or beyond the history limit (KW12) | Fixed for the last 40,000 changes | The same |
| A nested or correlated `NOT EXISTS` is tested again (KW4) | Fixed earlier | `KnownDifferencesTest.nestedNotExistsIsNotRecheckedAfterALockWait` and `LockWaitVariantsTest` pass. Above a barrier it is tested again by design |
| A union of constants in `WITH`, `MERGE` or an outer join keeps its row | Fixed, except beside a relation. `MERGE` has the result that PostgreSQL gives with an index | [Entry](../bugs/union-of-constants-keeps-its-row.md) |
| The number of volatile calls (KW5) | Fixed for 58 of 63 forms | [Entry](../bugs/subquery-outputs-change-call-count.md) |
| A definition keeps an operand's domain | Open; read, with no fifth attempt | The remaining design writes a cast to the base type into each new definition. That repeats two bugs of [the third attempt](../bugs/definition-keeps-operand-domain.md): a literal that `BETWEEN` shares, and a partition whose check no longer equals its parent's |
| A prepared statement uses a later temporary table (KW9) | Open; no attempt | [PostgreSQL gives the same result](values.md) once autovacuum has run, with no other input |
| Statistics count reruns (KW20) | Open; designed, not built | `CounterRowsTest` counts 1,129 for 1,001 rows. Counts for each attempt would add work to every short statement, and a statement that the coordinator executes again would still count on two nodes |
| An earlier foreign key from text to `regclass` gets orphans (KW17) | Open; reproduced | `EarlierForeignKeyTest`. Refusing the rename would not close it, since the search path also decides what the text denotes |
| Other time zone rules change generated values (KW8) | Open; reproduced | `TimeZoneDataTest.otherRulesKeepCommittedGeneratedValues`. Keeping the values admits duplicates, and rules that the cluster stores would be a new format |
