# Leads on bulk writes, partitions and storage

"Run" means on a real node. "Read" means that only the code was checked.

| Lead | Verdict |
|---|---|
| Builds are not serializable (KW6) | [Fixed](../bugs/refresh-is-not-serializable.md) |
| A long serializable `INSERT ... SELECT` fails beside writers (KE2) | Open, with no new attempt. It now covers builds too. [Every design](../builds-beside-writers.md#options) fails readers, or stops readers or writers for the whole statement |
| A whole-table `UPDATE` in a function never commits | [Fixed](../bugs/view-write-never-excludes-writers.md) |
| A writer's cursor fails at a partition that was truncated after its start | Open. The writer would have to precede a `TRUNCATE` that has committed, so only a table lock for each query could save its commit |
| A changed policy does not apply to an open snapshot | Open. The newer policy on the older rows is the result of no serial order, and an error would fail readers |
| A STABLE function sees the earlier rows of a large `COPY` | Run, and [fixed](../bugs/stable-function-sees-rows-of-its-copy.md) |
| A handled 23514 of the default partition is not validated | Run, and [fixed](../bugs/default-partition-violation-is-not-validated.md) |
| A deferred exclusion check deadlocks with an update of the primary key | Run, and [fixed](../bugs/deferred-duplicate-deadlocks-with-update.md), for deferred unique keys too |
| A load reports a duplicate after a later row's error | [Open](../bugs/bulk-load-reports-duplicate-late.md) |
| A load misses a check or a foreign key that is added after `ROLLBACK TO` | Refuted by a run: the DDL waits, and then finds the rows |
| A short statement reaches a load with an old catalog; a load misses a rewritten partition | Fixed earlier: `BulkLoad.start` compares the catalogs. Read |
| A rerun of a load overwrites rows without a primary key | [Fixed earlier](../bugs/bulk-insert-overwrites-rows-without-primary-key.md), for every rerun. Read |
| A custom plan loses a parameter's domain, or keeps a `void` argument | Fixed earlier. Run: both kinds of plan agree |
| A parameter keeps its first collation; dynamic SQL loses a domain; a cascade rescans after each trigger | Fixed earlier, each with an entry in bugs/. Read |
| A materialized view evaluates a bound with default settings | Fixed earlier. Run with `current_setting(...)::regclass` |
| A rewrite with a new serial column fails for unrelated DDL | [Fixed earlier](../bugs/unrelated-ddl-restarts-partitioned-write.md). Run: it commits |
| `ATTACH` adopts a `NO INHERIT` check | [Fixed earlier](../bugs/attach-adopts-no-inherit-check.md) |
| `ATTACH` refuses a generated column that is plain in the parent | Run: 42804. PostgreSQL 15 accepts it, and 18 refuses it too |
| `SKIP LOCKED` conflicts with rows of pruned partitions | Run: not with a constant condition. With a subquery or a stable function in it, an insert that sorts first gives 40001. An unpartitioned table does the same, since such a condition is not validated row by row |
| A renamed label breaks a publication's row filter | Refuted by a run: a filter with an enum gets 0A000 |
| Partition keys ignore time zone data or a replaced function; DDL that waits for a table lock uses its old catalog | Fixed earlier, each with an entry in bugs/. Read |
| A statement past the history limit misses a moved row | Left to the work on READ COMMITTED |
| Prefix cache keys collide; forks rebuild the index of writes | Fixed earlier, each with an entry in bugs/. Read |
| Quadratic range deletions, separators and compaction of small partitions, and repeated sorts of staged writes | [Fixed earlier](../bugs/truncate-of-many-partitions-stalls-replicas.md). Read |
| A spilled transaction fills larger disks, or needs more space at a restart | [Fixed earlier](../bugs/uncommitted-spill-fills-followers-at-every-start.md). Read |
| A spilled commit waits for all earlier write buffers | Read, and true; its duration was not measured. Readers merge only the buffers, so the order is needed |
| The last snapshot of a replaced store closes it on an event loop | Open, from reading only. It needs a transaction that outlasts the installation of a snapshot, and delays one loop once |
