# A definition from an earlier release blocked unrelated DDL

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** An invalid `CHECK` failed every `ALTER TYPE ... RENAME VALUE`. An index with a cast from text to an enum gave 42P17
to the type change of any column of its table.

**Cause.** The rename compiled all stored text, and the type change tested every index for immutability.

**Fix.** The rename binds only the text with a literal that contains the label. The type change tests only the indexes whose
expressions use a changed column.

**Cost.** None.

**Test.** `DependencyTest.invalidCheckOfAnEarlierReleaseAllowsTheRenameOfALabel` and
`stableIndexOfAnEarlierReleaseAllowsTheTypeChangeOfAnotherColumn`.
