# log_statement was accepted, and logged nothing

Status: fixed

**Found by** the authors (models): KD4.

**Symptom.** No line appeared at any level.

**Cause.** Nothing read the setting.

**Fix.** The statements of its level go to the log of slow statements. It is no audit log: any role can change it in its session,
as the documents have always said of `log_min_duration_statement`.

**Cost.** One comparison for each statement; not measured.

**Test.** `DiagnosticsIT.logsTheChosenKindsOfStatement`.
