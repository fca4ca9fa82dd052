# A follower computes a generated column with its own time zone rules

Status: open

**Found by** an independent tester (a model): `generated_column_uses_follower_time_zone.py`.

**Symptom.** A follower has time zone data 2026a and the coordinator 2025a. A column is
`GENERATED ALWAYS AS (t AT TIME ZONE 'Asia/Tehran') STORED UNIQUE`. `1978-12-01 00:00Z` is inserted on the coordinator, and in a
local transaction of the follower. Both commit, as 04:00 and 03:30, and `quorate verify` exits with 1.

**Cause.** By reading: only `IndexWriter.computeEntry` compares the rules, and `Migration.storeLocalTimeZoneData` marks only indexes
as unverified. Checks probably have the same gap.

**Why it stays open.** No fix has been tried, for lack of time.

**Test.** None yet.
