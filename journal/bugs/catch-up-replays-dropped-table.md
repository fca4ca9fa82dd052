# A catch-up stopped at a table or publication that it did not need

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** If an up-to-date table was dropped or renamed, or a publication added, during another table's copy, the subscription stopped with 55000 or 42704.

**Cause.** The catch-up streamed from before all copies, and resolved each relation before it asked whether the change was needed.

**Fix.** It starts at the earliest copy. Below the applied position it ignores a relation without a local table, unless the publisher has that ID for a lagging table. If one of those IDs is unknown, it ignores nothing.

**Cost.** One query for each catch-up. It still stops if a publication is created after one lagging table's copy, or a lagging table is renamed.

**Test.** `PublisherHistoryIT.catchUpPassesATableThatIsGone`, `catchUpPassesChangesBeforeAnAddedPublication` and `catchUpNeverPassesTheChangesOfARenamedCopy`.
