# Plans hold their counters

- Area: Operations and security
- Decision: Each scan and writer gets its relation's counters when it is planned. The table views sum all nodes, and `pg_stat_database` shows one
- Measured: postgres_exporter 0.11 scrapes with no error

The counters were NULL, so `WHERE idx_scan = 0` found no unused index.

| Option | Result |
|---|---|
| Derive scans from `pg_stat_statements` and each plan's indexes | Rejected: it misses routines, triggers, foreign keys and evicted statements, and has no row counts |
| Look the counters up by OID in each scan | Rejected: a hash lookup on the path of each point statement |
| Striped counters in the plan | Chosen. A point lookup adds to two, and a written row to one. A range scan counts in its cursor and adds once |
| Buffer the counts of an attempt, and drop them if it runs again | Not built. It would make them exact: an `INSERT` of 1,000 rows now counts 1,043, since it first starts on an event loop |

- An index can be used on one node only, so per-node table counters would call it unused. The sum falls when a node restarts, which a rate shows as one spike.
- `pg_stat_database` is per node, as is `pg_stat_activity`, so a sum over the exporters of all nodes counts nothing twice.
- postgres_exporter fails on a NULL in `pg_stat_bgwriter` or in `short_desc` of `pg_settings`, and later versions skip a database with any NULL counter. Mechanisms that do not exist therefore count 0.
