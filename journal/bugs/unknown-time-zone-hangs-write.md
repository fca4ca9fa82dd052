# A write hangs if the coordinator's JDK lacks its session's time zone

Status: open

**Found by** an independent tester (a model): `unknown_time_zone_hangs_write.py`.

**Symptom.** A follower has time zone data 2026a and the coordinator 2025a. After `SET TimeZone = 'America/Coyhaique'` on the follower,
a write hangs, despite `statement_timeout` and a cancel.

**Cause.** Decoding the forwarded request throws, and `FrameChannel` closes the forwarding channel. The follower presumably resends
the request indefinitely.

**Why it stays open.** No fix has been tried, for lack of time.

**Test.** None yet.
