# A node with other time zone rules routed rows

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** A key such as `(ts AT TIME ZONE 'X')::date` could send a row to another partition than the coordinator would.

**Cause.** The guard covered only indexes, generated columns and checks.

**Fix.** It covers the partition keys above a table. Pruning still uses the reading node's rules.

**Failed attempts.** None.

**Cost.** Such a node forwards those writes.

**Test.** `TimeZoneDataTest.rowIsNotRoutedWithOtherRules`.
