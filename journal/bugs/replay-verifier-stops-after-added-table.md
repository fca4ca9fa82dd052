# A subscription took an unchanged publisher for a restored one

Status: fixed

**Found by** an independent tester (a model), with `replay_verifier_stops_after_added_table.py`.

**Symptom.** A transaction wrote a table before `ALTER PUBLICATION ... ADD TABLE`, and committed after it. After a lost confirmation, every retry failed
with "not those that were applied". It came with the [check for a rewind](rewound-publisher-changes-are-skipped.md).

**Cause.** Whether `pgoutput` sends that transaction depends on its cache. The first sender did, the second did not, so the last commit had another time.

**Fix.** The stored time and the replay count only commits that change a subscribed table after its copy. A copy waits for such a transaction, so it never
counts. A refresh that adds a table without a copy, or removes one that is catching up, forgets the time.

**Failed attempts.** None was built. Accepting any last commit that is older than the stored time would miss a standby with a slow clock, and the case of
`PublisherFaultIT.stopsAtAPublisherThatReusesPositions`.

**Cost.** `last_msg_send_time` ignores the other commits. A false stop remains conceivable if such a transaction writes a table that stays subscribed while
it leaves or joins the publication; that was not tried.

**Test.** `ReplayVerifierTest`.
