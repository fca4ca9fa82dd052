# A member that was stuck behind hid slow links

Status: fixed

**Found by** an independent tester (a model), in the code. The simulator reproduced it.

**Symptom.** While a member could not log, as with a full disk, a coordinator with slow links never handed over.

**Cause.** Round trips do not count during a catch-up, and any member that was behind the cache counted as one.

**Fix.** A catch-up from the log counts only while it has synced something within 4.4 s. A snapshot transfer still counts for as long as it lasts.

**Failed attempts.** None.

**Cost.** None.

**Test.** `SlowNodeTest.followerThatIsStuckBehindDoesNotHideSlowLinks`.
