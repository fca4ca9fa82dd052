# `default` in a `DateStyle` ignored the session's initial value

Status: fixed

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** `SET DateStyle = 'default'` gave `ISO, MDY` in a session that began with another.

**Cause.** The parser knew only the current value.

**Fix.** `SessionSettings` passes the initial one.

**Cost.** None.

**Test.** `SessionValueTest.defaultInDateStyleIsTheInitialValue`.
