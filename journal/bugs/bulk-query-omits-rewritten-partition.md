# A load omitted a partition that was rewritten while it ran

Status: fixed

**Found by** an independent tester (a model), with `10-rows/bulk_query_omits_rewritten_partition.py`.

**Symptom.** `CREATE TABLE AS` on a busy cluster skipped a partition that had just got a primary key, and the transaction then deleted
its rows.

**Cause.** A loader switched off the check of tables that are recorded late, as a pruned scan records its partitions. The snapshot
caught up past the rewrite, and the plan scanned discarded storage.

**Fix.** The check always runs, against an exact `AlterationLog`. See [obsolete-plans.md](../obsolete-plans.md).

**Failed attempts.** None.

**Cost.** Such a load gets 40001 at SERIALIZABLE. At READ COMMITTED it keeps its snapshot.

**Test.** `ObsoletePlanTest.loadNeverOmitsAPartitionThatIsRewrittenMeanwhile`.
