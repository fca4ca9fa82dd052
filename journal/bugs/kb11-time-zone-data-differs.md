# JDKs with different time zone data disagree on an index

Status: open

**Found by** the developers (models): KB11.

**Symptom.** A query misses rows through an index on a named zone, on a node whose JDK has other rules for that zone than the one
that wrote the entry. A JDK upgrade has the same effect. `REINDEX` repairs it once all nodes agree.

**Cause.** `TimeZones` uses the JDK's `lib/tzdb.dat`, and nothing records its version.

**Fix.** None was built. It needs either zone data that ships with Quorate and changes only with the cluster version, or a data
version on each such index.

**Cost.** None.

**Test.** No JUnit test, since a JVM loads one zone database and the build has one JDK. These steps reproduced it on one node:
index `t AT TIME ZONE 'Asia/Tehran'` and insert `1978-12-01 00:00Z` with data of 2026a; restart with `JAVA_HOME` set to a copy of
the JDK whose `lib/tzdb.dat` is 2025a; look the row up through the index. It is missing.
