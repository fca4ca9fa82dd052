# Idle paused portals took all of the coordinator's workers

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** With 1,024 of them, the long statements of other sessions got 53000.

**Cause.** A regression of [pausing at a row limit](kl11-row-limit-runs-later-rows.md): a paused statement keeps its
thread.

**Fix.** At most 512 pause. A further one returns its first rows and ends, so a client that needs only those sees
nothing. Running it to its end was rejected, since that takes locks for rows that nobody fetched.

**Cost.** Fetching more from such a portal gets 53000.

**Test.** `PausedPortalTest`.
