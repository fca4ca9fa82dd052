# A portal beyond 512 paused ones gets 53000

Status: refuted

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** Once 512 portals with side effects are paused on the coordinator, a further one returns its first rows, and 53000 if more
are fetched.

**Cause.** It is the limit that docs/limits.md states. Each paused portal holds a worker thread, and idle clients must leave workers for
other sessions.

**Fix.** None. The portal could only run to its end instead, which would bring back the [locks and values of rows that nobody
fetched](kl11-row-limit-runs-later-rows.md), with no error.

**Cost.** None.

**Test.** `PausedPortalTest`.
