# A publisher's restore was missed unless a new commit had another time

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** After a restore, unpublished writes took the log past the applied position, and the subscription continued with 101 rows against the publisher's 1. It also missed a restore before its first commit, during an interrupted catch-up, and within 2 s of a copy.

**Cause.** The [replay check](rewound-publisher-changes-are-skipped.md) had only the time of the last commit, so it could not tell a commit before the slot from one that was gone. A catch-up erased that time, and a [copy](rewind-during-table-copy-skips-changes.md) had only a clock.

**Fix.** One rule: every stream starts at the slot, and must contain what the subscription has seen after it. That is the last applied commit, by position and time, with no later one that a table needed, and a logical message that each copy writes to the publisher. Each check fails before its position is confirmed, so a retry fails again. The slot is read only when its previous sender has released it, since a late confirmation would move the start and cause a false alarm.

**Rejected.** A stream that witnesses each copy's position: it would decode the whole copy period twice, and PostgreSQL's choice of commits around a publication change differs between streams. The publisher's start time: a healthy restart changes it too.

**Cost.** Three stored fields, from cluster version 5, below which only the end of the publisher's log is checked. One message and one transaction ID on the publisher for each copy. A publisher that cannot write or stream the message keeps the check by time. If a replay meets a change that is older than a publication, PostgreSQL cannot decode it, and the stream starts at the position instead.

**Test.** `PublisherHistoryIT.stopsAfterARestore`, `stopsAfterARestoreToBeforeACopy` and `stopsAfterARestoreDuringACatchUp`, with real restores; `ReplayVerifierTest`.
