# A lost zone on full disks throttles a job inside its share

**Finder:** an independent model tester of the core, as a lead. A later run on real processes repeated it.

**Symptom.** Six blob nodes of 48 MiB in three zones; one job's sink was down, and its backlog held 72 MiB. After a zone was stopped, the other job saved nothing for 40 s, with 1,650 KiB on disk and a share of 6,723 KiB. Checkpoints went on, and every row arrived once the zone was back.

**Cause.** The remaining nodes hold 54 MiB of one replica, less than the backlog alone. Repairs took all shared space, as [designed](../../decisions/disk-budget.md). The healthy job had only its minimum limit of 1.6 MiB, which its last 60 s of retained rows filled.

**The whole share cannot be kept.** Its space could come only from leaving saved rows with two replicas, or from releasing rows within their default retention. Both trade safety for ingest. The four nodes have 9.6 MiB above their reserves, and three replicas of the share need 19.7 MiB. Adding the stalled job's unused minimum limit would reach only half of the share.

**Fix.** A job with a healthy sink does not need its whole share. Inside the share, its minimum limit now bounds only what stays: undelivered rows and a long retention. Delivered rows leave within the default retention, and may use the free space above the reserves. A second backlog still stops at its minimum limit, and no repair is delayed.

**Limit.** The job still writes at most that free space, and what it already holds, in about 75 s.

**Tests.** `LostZoneBudgetTest.admitsAJobInsideItsShareAfterRepairsHaveFilledTheOtherZones`, and for the limit the expected failure `admitsAJobUpToItsShareAfterRepairsHaveFilledTheOtherZones`.
