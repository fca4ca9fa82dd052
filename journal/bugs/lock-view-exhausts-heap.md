# Queries of quorate_locks beside a transaction with wide keys ended the coordinator

Status: fixed

**Found by** an independent tester (a model), with `lock_view_exhausts_heap.py`.

**Symptom.** Three concurrent queries beside 75,000 locked keys of 2 KB gave OutOfMemoryError.

**Cause.** The view built all rows, with the text of each key, and the list was limited only in its number of locks.
Between nodes, both sides also built a JSON tree of it.

**Fix.** Rows are created as they are read. Past 8 MiB of keys, which start with the awaited ones, a long key is listed
by its table and index alone. Responses between nodes are streamed, and a statement reserves them as they arrive.

**Cost.** `key_text` is null for those keys. During a rolling upgrade, an older node cannot decode them, and its query
fails.

**Test.** `LockViewTest`.
