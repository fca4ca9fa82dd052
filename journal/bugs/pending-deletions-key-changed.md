# An upgrade after a crash ignored an ingestion's pending range deletions

Status: fixed

**Found by** an independent tester (a model), with `pending_deletions_key_changed.py`.

**Symptom.** A node was killed between an ingestion and its range deletion, and started with another release. It kept a truncated table's rows, `quorate verify` failed, and the node was rebuilt. Queries were right.

**Cause.** A regression of 78475470. The record's key was the row width's key for the prefix -1, and the new tag replaced that prefix's highest byte.

**Fix.** The key is a constant with its released bytes. Only unreleased builds wrote the other one.

**Cost.** None.

**Test.** `StoredKeyFormatTest`.
