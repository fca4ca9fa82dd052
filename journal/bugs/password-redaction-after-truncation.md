# Constants were shown if the word "password" came after the 1,024th character

Status: fixed

**Found by** an independent tester (a model), with `password_redaction_after_truncation.py`.

**Symptom**: The log and `pg_stat_activity` had the passwords of a multi-row upsert.

**Cause**: The text was truncated before it was searched.

**Fix**: `StatementNormalizer.markPrefix` searches the whole text, and marks the truncated one. Normalization still
waits until the text is shown. A statement of over 1 MiB is redacted without a search.

**Cost**: One scan of each statement of over 1,024 characters. Not measured.

**Test**: `PasswordRedactionTest`.
