# The time zone record made the catalog unreadable for 9f169e00

Status: fixed

**Found by** an independent tester (a model).

**Symptom.** `time_zone_record_breaks_version_3_nodes.py`: once an upgraded node coordinated, the nodes of 9f169e00 refused every
login with XX000.

**Cause.** a34282a2 added a kind of catalog record within cluster version 3.

**Fix.** The record starts with an empty list of comments, which is all that the older build reads. Records with the new kind's
number still open.

**Cost.** While a node of 9f169e00 coordinates, its time zone rules are not checked.

**Test.** `CatalogCodecTest`.
