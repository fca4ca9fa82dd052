# Early refusals kept an idle cluster overloaded

Status: fixed

**Found by** an independent tester (a model). It was a regression from 43aec281.

**Symptom.** With 600 idle write transactions, a few slow ones began an overload. Twenty clients that took turns on one row then got twelve 53000 a second, until the run ended 37 s later.

**Cause.** A refusal behind eight waiters counted as a slow transaction, although that wait would have taken under a second. Each one prolonged the state that caused it.

**Fix.** Only transactions that have taken a second prolong an overload, as before. The waiters at the head of a saturated row's queue should supply those; that was not measured on five machines.

**Cost.** If none does for 10 s, a row's queue grows for a second or two before the overload is found again.

**Test.** `OverloadTest.earlyRefusalsDoNotProlongTheOverload`.
