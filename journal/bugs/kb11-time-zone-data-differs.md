# JDKs with different time zone data disagree on an index

Status: fixed

**Found by** the developers (models): KB11.

**Symptom.** A query misses rows through an index on a named zone, on a node whose JDK has other rules for that zone than the one
that wrote the entry. A JDK upgrade has the same effect. With data of 2026a on two nodes and 2025a on a third, a lookup of
`1978-12-01 00:00Z` through an index on `t AT TIME ZONE 'Asia/Tehran'` gave another row on the third.

**Cause.** `TimeZones` uses the JDK's `lib/tzdb.dat`, and nothing recorded its version.

**Fix.** The catalog stores `TimeZoneData`: the release, and a checksum of each zone's rules. A node whose rules differ for an index
neither reads nor writes it. A coordinator stores its own data at the start of its term, and in the same commit marks the affected
indexes unverified, so that the existing migration repairs them. No migration sees a temporary table, so queries never use such an
index on one.

Two other designs were rejected. Zone data that ships with Quorate would stay wrong after each change of a country's law, until the next
release. Storing only the release would take every such index out of use at each JDK update, for hours at 2 TB.

**Cost.** A new catalog record of cluster version 3, of about 22 KB. While JDKs differ in an index's zone, the differing followers scan
instead, and each change to a differing coordinator repeats the repair. Writes of that index get 40001 until the coordinator has stored its data,
which needs the schema lock.

**Test.** `TimeZoneDataTest`. By hand, the three nodes above gave the right row and refused a duplicate on every node through four
switchovers between the two kinds.
