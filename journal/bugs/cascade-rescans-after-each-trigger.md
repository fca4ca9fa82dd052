# An unindexed cascade scanned its table after each trigger that wrote

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** `ON UPDATE CASCADE` of 2,667 parents with audit triggers had not ended after about 240 s.

**Cause.** `ChildFinders` dropped its cached children after any write of an AFTER or statement trigger.

**Fix.** It drops only those of the tables that were written, by a 64-bit mask of OIDs. A table that shares a bit with the child, and a
child's BEFORE ROW trigger, still cause the scans.

**Failed attempts.** None.

**Cost.** One bit operation for each row that a nested statement writes.

**Test.** `TriggeredCascadeTest`.
