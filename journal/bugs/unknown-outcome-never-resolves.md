# The ID of an 08007 stayed "in progress" until the next election

Status: fixed

**Found by** an independent tester (a model), with `unknown_outcome_never_resolves.py`.

**Symptom.** `pg_xact_status` never gave an outcome for the ID that an isolated follower had reported.

**Cause.** Only the session's node settled an ID, and it gave up at 08007. The coordinator had logged nothing if the
request never arrived, and also if it failed, waited for a lock or changed no row.

**Fix.** A second after a forwarding channel closes, `ChannelTransactionIds` fences and settles every ID that its peer
may report: the unused ones of its pool, and each session's last and next. Settling from `pg_xact_status` was rejected:
it needs a new request, and would let any role abort a reserved ID. The ID that a diagnostic view shows for a
transaction without effects still gets no record, since no client waits for its outcome.

**Cost.** Up to three lookups and abort records for each session of a lost channel, 32 at a time. Not measured.

**Test.** `UnknownOutcomeTest`.
