# Known wrong answers that remain

"Read" means that only the code was checked.

| Lead | Verdict |
|---|---|
| A changed policy does not apply to an open snapshot | No fix. Read. A reader is serialized before the change, so the snapshot's policy is its right one. [The new policy on old rows](../bugs/open-snapshot-keeps-policy.md) is not serializable, and 40001 would fail a reader for a conflict |
| An unused output correlates its subquery | Open. Read. The planner removes unused outputs after it has decided on correlation. Deciding earlier needs every slot that each kind of node reads, and one omission would cache a correlated result |
| Table statistics count reruns | Open. Read. Taking back an attempt's counts needs a record for each written table of every statement |
| A prepared statement uses a later temporary table | Unchanged: [PostgreSQL's choice depends on timing](../bugs/prepared-statement-follows-temporary-table.md) |
| Other time zone rules change generated values; a moved row reruns a READ COMMITTED statement; an earlier key from text to `regclass` | Not tried |
