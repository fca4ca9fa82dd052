# A publisher's rewind during table copies was noticed only while its log was behind

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** A publisher was restored while a table awaited its copy, and its log passed the old position before the subscription reconnected.
Its new commits before that position never arrived, with no error.

**Cause.** The [replay check](rewound-publisher-changes-are-skipped.md) ran only when no table was being copied or catching up, and nothing
identified the history that a copy came from.

**Fix.** The replay check also runs during copies, and beside a catch-up, where a mismatch disables the subscription. From cluster version 5, a
copy stores the publisher's time, and `CopyVerifier` refuses a commit before the copy's position that is over 2 s younger.

**Rejected.** A lasting slot for each copy, as in PostgreSQL, whose absence would show a restore: a publisher has 10 slots by default, and all tables catch up together.

**Cost.** Three queries for each copy, and a stream that restarts during copies is sent from the slot again. Still unnoticed: a rewind whose
new commits are within 2 s of the copy, and one that precedes a catch-up that is itself interrupted, since that stores no commit time. A publisher's clock that
steps back by more than 2 s during a copy can stop a healthy subscription, until a `SKIP`.

**Test.** `SubscriptionIT.stopsAtAPublisherThatReusesThePositionOfACopy` and `stopsAtAPublisherThatReusesPositionsAppliedDuringACopy`.
