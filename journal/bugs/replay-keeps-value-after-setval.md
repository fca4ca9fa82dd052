# A replay stored a value that setval had rewound under a table lock

Status: fixed

**Found by** an independent tester (a model), with `replay_keeps_value_after_setval.py`.

**Symptom.** After `LOCK TABLE` and `setval` to `max(id)`, a deferred or failed-over INSERT committed its ID, and the
next INSERT got the same one.

**Cause.** The repair does not wait for a table lock that is deferred or lost, and the replay did not check for a
`setval` since its draw.

**Fix.** A sequence stores how often it was rewound, and each recorded value carries that count. A replay draws again if
the count has changed, and gets 40001 if the client saw another value. Counting every `setval` was rejected: reserving a
block by moving the sequence forward would fail concurrent inserts. A value from a separate `SELECT nextval` is checked
when that query is replayed, before the INSERT's table lock; PostgreSQL's lock does not protect it either.

**Cost.** From cluster version 3 on, a rewound sequence has 4 more stored bytes, and its draws one more number. Earlier
versions count no rewinds. Each draw costs another map lookup. Not measured.

**Test.** `SequenceRewindTest`.
