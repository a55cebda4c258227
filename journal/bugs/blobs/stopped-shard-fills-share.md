# A stopped shard fills a job's disk share (open)

**Finder:** an independent model tester of the core.

**Symptom.** With one worker and one of four shards down, the job was throttled at a backlog of 24 MiB, with a cap of 64 MiB and 101 MiB on disk. No row was wrong.

**Cause.** A blob holds all vnodes of its writer, and stays until all are released. The cap counts only undelivered bytes, and a share assumes 25% of overhead.

**Not fixed.** The tester's job was alone, and held 101 of the disks' 113 MiB, so no budget could have helped it. [Two forms of lending](../flink/checkpoint-exceeds-disk-share.md) were tried on the budget's 9,000 bytes. A lone job with a cap of 5,000 and one of four shards down reached a backlog of 2,249 instead of 2,000 at best. A job with a cap of 800 reached it, but left 5,156 of another job's share of 6,250. A fix needs a blob for each shard, or the rewriting of blobs; neither was built. The early release of the healthy shards' last 60 s, which the tester also saw, [is gone](../retention/short-disks-release-default-retention.md).

**Expected failure.** `DiskBudgetTest.reachesTheCapWhileOneShardIsDown`.
