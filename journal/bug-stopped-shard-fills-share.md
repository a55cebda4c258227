# A stopped shard fills a job's disk share (open)

**Finder:** an independent model tester of the core.

**Symptom.** With one worker and one of four shards down, the job was throttled at a backlog of 24 MiB, with a cap of 64 MiB and 101 MiB on disk. No row was wrong.

**Cause.** A blob holds all vnodes of its writer, and stays until all are released. The cap counts only undelivered bytes, and a share assumes 25% of overhead.

**Not fixed.** No fix was tried. A larger share helps only where the disks have the space, and rewriting blobs is a new mechanism. The early release of the healthy shards' last 60 s, which the tester also saw, [is gone](bug-short-disks-release-default-retention.md).

**Expected failure.** `DiskBudgetTest.reachesTheCapWhileOneShardIsDown`.
