# A new leader released a long retention that its predecessor kept

**Found by** a model's review of the waits for [a drain](zone-drain-releases-retention.md) and for [a full disk](full-disk-releases-retention.md).

**Symptom.** Six real blob nodes of 64 MiB in three zones held an idle job and one with 46 MiB of retained rows. One node was drained, and the leader was killed. 21 MiB remained after 5 s. Without the kill, and with the fix, all remained for the observed 40 s.

**Causes.** A new leader has no earlier capacity, and infers a fall from the present state. That missed three cases:

1. The stored bytes fit in the lower capacity, but not beside the other jobs' shares.
2. The node of a new, small zone reported after the leader's only check.
3. A full disk had regained a few free bytes.

**Fix.** `SpreadWait` compares the capacity with `DiskBudget.computeRequiredCapacityBytes`, which includes those shares, at each node's first report in the term. A disk counts as full once it has at most a quarter of its reserve, which no job is granted, and is then left out of the other nodes' space.

**Rejected.** A wait after every change of leader, or whenever a job is at its limit: a job whose retention fills the disks takes rows only as it releases others, so an ordinary failover would stop it.

**Cost.** In these cases a job is throttled instead, for up to 10 minutes with a warning, or one minute for a full disk. A new leader still releases about a fifth of the stored bytes without a wait.

**Tests.** In `ShortDisksTest`, `keepsALongRetentionInAnotherJobsShareDuringADrain`, `keepsALongRetentionIfANewThirdDomainReportsLateToANewLeader` and `keepsALongRetentionWhileAFullDiskRegainsLittleSpace` failed before the fix. Only the first case also ran on real processes. `releasesAtOnceUnderANewLeaderIfALoanBarelyExceedsItsLimit` bounds the cost.
