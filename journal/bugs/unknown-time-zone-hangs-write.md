# A write hung if the coordinator's JDK lacked its session's time zone

Status: fixed

**Found by** an independent tester (a model): `unknown_time_zone_hangs_write.py`.

**Symptom.** A follower has time zone data 2026a and the coordinator 2025a. After `SET TimeZone = 'America/Coyhaique'` on the follower,
a write hung, despite `statement_timeout` and a cancel.

**Cause.** The constructor of `Settings` resolved the zone, so decoding the forwarded request threw. `FrameChannel` closed the
forwarding channel, and the follower resent the request. A reply had the same defect, after `set_config` on the coordinator.

**Fix.** Settings keep a zone that the node lacks. A statement gets 22023 only if it uses that zone there. No other part of a request
or reply depends on the receiver's JDK, and the limits on messages, rows and settings keep each below the limit of a frame.

**Cost.** None. A coordinator of an earlier build still closes the channel.

**Test.** `SettingsCodecTest.timeZoneThatThisJdkLacksFailsOnlyItsUses`. Both directions also ran on three nodes with the two releases.
