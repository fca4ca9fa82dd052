# A prefix cache entry had the key of a row width

Status: fixed

**Found by** an independent tester (a model), with `10-rows/prefix_cache_key_collides_with_row_width.py`.

**Symptom.** The first row of over 256 KiB in one table hid the rows of one key prefix of another, and an `INSERT` then overwrote one
of them.

**Cause.** `WideRows` and `PrefixFamily` each built keys above `KEY_LIMIT` in the shared row cache. A family ID and four key bytes
could equal a table prefix. The same held for other families and the widths of catalog records.

**Fix.** `InternalKeySpace` gives each kind of key a tag. The stored keys of widths are unchanged.

**Failed attempts.** None.

**Cost.** One byte in each cached prefix entry.

**Test.** `PrefixCacheTest.entryKeyIsNeverTheKeyOfARowWidth`.
