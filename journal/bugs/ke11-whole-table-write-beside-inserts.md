# An autocommit UPDATE or DELETE of a whole table never succeeded beside inserts

Status: fixed

**Found by** the operator trial (a model): KE11.

**Symptom.** It got 40001 after 20 attempts.

**Cause.** Each attempt's scan was invalidated by a row that was inserted before its commit.

**Fix.** From its fifth attempt, a long statement takes SHARE ROW EXCLUSIVE on the tables whose rows it changes
(`WriterExclusion`). It waits at most 0.5 s for that, so that writers do not queue behind an idle transaction. Falling
back to READ COMMITTED was rejected, since it breaks serializability. Tables that it only reads are not locked, because
SELECT does not give the right to block writers.

**Cost.** The table's other writers wait for that attempt. Not measured.

**Test.** `WholeTableWriteTest`.
