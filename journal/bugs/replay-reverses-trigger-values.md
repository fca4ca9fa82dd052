# A replay gave the second update of a row an older sequence value than the first

Status: fixed

**Found by** an independent tester (a model), with `replay_reverses_trigger_values.py`.

**Symptom.** After a lost channel, a trigger's audit rows were out of order within one transaction.

**Cause.** The coordinator had executed the first update, and such a step does not say that it writes. Its replay drew a new value, but did not count as having other
writes, so the second update was repeated from its access log, with its old value.

**Fix.** Any step that takes new values makes the later provisional ones draw again.

**Cost.** None.

**Test.** `ReplayCoverageTest.replayKeepsTheOrderOfSequenceValues`.
