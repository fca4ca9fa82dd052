# The lookup of a routine's cursor logs an internal error

Status: open

**Found by** the routing simulator.

**Symptom.** In 3 of 788 seeds, such as 742002019 and 742003088, a node logged an `ArrayIndexOutOfBoundsException` from `CursorFunctions.Description.parse`. In those two, no client got XX000, and every check passed.

**Cause.** The query that describes a cursor succeeded without its row. Why is unknown; the guess is a session that was closing.

**Fix.** Not tried, for lack of time.

**Cost.** None.

**Test.** None.
