# A prefetched reply changed the session's settings before its turn

Status: fixed

**Found by** an independent reviewer (a model), from the code: KL9.

**Symptom.** None could be shown on d28f5e9: a replay record could hold a later statement's settings, but every
statement that changes settings on the coordinator forbade the replay. With SET LOCAL ROLE
[replayable](no-replay-after-unlisted-statement.md), earlier statements could have run under the later role.

**Cause.** `RemoteBackend.handleReply` applied the changes when a reply arrived.

**Fix.** They are applied when the session takes the reply.

**Cost.** None.

**Test.** `PrefetchedReplyTest.settingChangesWhenItsReplyIsTaken` and
`ReplayCoverageTest.pipelinedStatementsKeepTheirOwnRoles`.
