# One follower with a hung applier slowed all large transactions

Status: fixed

**Found by** an independent tester (a model), in the code or the manual.

**Symptom.** After a spilled commit, batch work stayed at a fifth of its speed for as long as the follower answered heartbeats.

**Cause.** The window that lets a lagging minority catch up waited for every responsive voter.

**Fix.** It does not wait for one whose applier has shown no progress for the stall timeout.

**Cost.** A follower that ingests one commit for that long gets no help meanwhile.

**Test.** `LaggardTest.hungApplierOfOneFollowerStopsDelayingBatchWork`.
