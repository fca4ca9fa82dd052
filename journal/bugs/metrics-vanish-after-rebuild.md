# The status metrics vanished after a node rebuilt its rows

Status: fixed

**Found by** an independent tester (a model), with `metrics_vanish_after_rebuild.py`.

**Symptom.** `/metrics` lacked `quorate_ready` and others, so alerts misfired.

**Cause.** `NodeMetrics` removed the rows of each `MultiGauge` behind its back, and kept counters that read the closed runtime.

**Fix.** It empties each `MultiGauge` through its own method, and removes those counters too.

**Cost.** None.

**Test.** `NodeMetricsTest`.
