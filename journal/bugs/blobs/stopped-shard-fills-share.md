# A stopped shard fills a job's disk share

**Finder:** an independent model tester of the core.

**Symptom.** With one worker and one of four shards down, the job was throttled at a backlog of 24 MiB, with a cap of 64 MiB and 101 MiB on disk. No row was wrong.

**Cause.** A blob holds all vnodes of its writer, and stays until all are released. The cap counts only undelivered bytes, and a share assumes 25% of overhead.

**Failed attempts.** The tester's job was alone, and held 101 of the disks' 113 MiB, so no budget could have helped it. [Two forms of lending](../flink/checkpoint-exceeds-disk-share.md) were tried on the budget's 9,000 bytes. A lone job with a cap of 5,000 and one of four shards down reached a backlog of 2,249 instead of 2,000 at best. A job with a cap of 800 reached it, but left 5,156 of another job's share of 6,250. A fix needs a blob for each shard, or the rewriting of blobs; neither was built. The early release of the healthy shards' last 60 s, which the tester also saw, [is gone](../retention/short-disks-release-default-retention.md).

**Partly fixed.** Both attempts failed because they took from a share that covered its job's cap. A share now grows by the delivered bytes that its blobs keep, and competes only with jobs whose caps are out of reach anyway. Beside a job with an unlimited cap, the job with a cap of 800 now reaches it. This equals the former advice to raise the cap, but ends with the outage.

**What remains.** If every other share covers its cap, only the space that is guaranteed to nobody is lent. The other job's sink may or may not go down next, and lending is right in only one of these cases.

**Tests.** `DiskBudgetTest.reachesTheCapWhileOneShardIsDown`, `keepsAShareThatCoversItsCapBesideAJobThatNeedsMore`. The expected failure is `reachesTheCapWhileOneShardIsDownBesideAnUnusedShareThatCoversItsCap`.

## Two faults of that fix

An independent model tester of the fix found both on real processes.

**A regression.** With three jobs, the bytes of a grown share lowered the common level of the limits, so a job whose share covered its cap of 76 MiB was throttled at 68.7. My test had only two jobs. Such a share is now a floor of its limit whenever all of them fit beside the used bytes, so only jobs with unreachable caps yield. Test: `keepsACoveredShareBesideAGrownAndAnUnlimitedJob`.

**An external job reached half of its cap,** because its need omitted the commit reserve. Test: `reachesTheCapOfAnExternalJobOutsideItsCommitReserveWhileOneShardIsDown`.

**The cost of that floor.** Another model tester let one job hold 135 of 217 MiB, and then submitted an idle job with a cap of 66 MiB and one with 1 GiB. The last was throttled at 11.5 MiB, and in 0.4.0 at 38.9. It stays so, because the space above 11.5 MiB is what lets the idle job reach its cap.
