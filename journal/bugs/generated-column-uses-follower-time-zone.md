# A follower computed a generated column with its own time zone rules

Status: fixed

**Found by** an independent tester (a model): `generated_column_uses_follower_time_zone.py`.

**Symptom.** A follower has time zone data 2026a and the coordinator 2025a. A column is
`GENERATED ALWAYS AS (t AT TIME ZONE 'Asia/Tehran') STORED UNIQUE`. `1978-12-01 00:00Z` is inserted on the coordinator, and in a
local transaction of the follower. Both committed, as 04:00 and 03:30, and `quorate verify` exited with 1.

**Cause.** Only `IndexWriter.computeEntry` compared the node's rules with the stored ones, and `Migration.storeLocalTimeZoneData`
marked only indexes as unverified. Checks had the same gap.

**Fix.** The rule for [indexes](kb11-time-zone-data-differs.md) now covers generated columns and checks (`TimeZoneGuard`). A follower
with other rules forwards a write that evaluates one. A coordinator with other rules gives 40001 until it has stored its data, and
that commit marks the table, so the existing migration recomputes its generated columns and validates its checks.

**Cost.** Each change to a coordinator with other rules scans the table, and can change stored values or make a check `NOT VALID`.
PostgreSQL keeps the old values after an update of its data. That was rejected, since here an ordinary failover changes the rules,
and a unique column would accept the same input twice.

**Test.** `TimeZoneDataTest`. On three nodes with the two releases, the duplicate got 23505 through the differing follower before
and after each of two switchovers.
