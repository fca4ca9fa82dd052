# A redraw had no durability barrier, and setval ran twice if its reply was lost

Status: fixed

**Found by** an independent reviewer (a model), from the code: KL10. Both parts were reproduced in the routing
simulator.

**Symptom.** After an idle transaction took its deferred locks, `currval` could return a value that the successor issued
again. A `setval` whose reply was lost ran again, and rewound the sequence past another session's draw.

**Cause.** Answered steps of a replay waived the reply barrier. The session's node learned of an irreversible effect
only from the reply, and `CoordinatorLink.recover` ignored it anyway.

**Fix.** The [sequence barrier](replay-reuses-undurable-row-id.md) covers every waiver. `RemoteBackend.abandonRequest`
marks an irreversible effect if the text of a lost request calls `setval`, `pg_cancel_backend` or
`pg_terminate_backend`, and `recover` then reports 40001. A call inside a view or a column default is
[announced instead](stored-setval-runs-twice.md).

**Cost.** Such a statement gets 40001 after a lost channel even if it had not run.

**Test.** `UndurableSequenceValueTest.idleTransactionDoesNotKeepAnUndurableRedraw` and
`setvalWhoseReplyIsLostDoesNotRunAgain`.
