# restore printed a stack trace on a full disk

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** The disk filled while `restore --archive` replayed the log.

**Cause.** The row store's failures are unchecked, so the commands took them for defects.

**Fix.** Every command reports them in one line.

**Cost.** None.

**Test.** `QuorateCommandTest`.
