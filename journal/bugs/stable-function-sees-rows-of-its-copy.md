# A STABLE function saw the earlier rows of a large `COPY`

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** A default that counted the table gave 0 for the first 202,468 of 900,000 rows, and then counted those. A check of the same kind refused line 84,898.

**Cause.** A `COPY` that turns into a bulk load exposes its writes so far, to move them to the new storage.

**Fix.** A `COPY` that calls a STABLE routine does not turn into a load in the middle. Excluding every routine was tried, and lost the load for an index on an IMMUTABLE function.

**Cost.** Such a `COPY` takes row locks and spills, unless its transaction has changed the schema before it.

**Test.** `CopyTest.stableFunctionSeesNoRowOfALargeCopy`.
