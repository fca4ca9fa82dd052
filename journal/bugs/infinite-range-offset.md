# An infinite RANGE offset gave wrong frames

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** With an infinite key in the partition, frames included NaN rows or lacked numbers. A NaN offset was accepted.

**Cause.** The sum of opposite infinities is NaN, which sorts last, and a bound never moves backward.

**Fix.** `WindowBound` replaces that limit by the infinity that includes every number. A NaN offset gets 22013.

**Cost.** None.

**Test.** `ScriptTest` with `infinite-frames.sql`.
