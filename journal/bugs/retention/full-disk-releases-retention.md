# A briefly full disk released a long retention

**Found by** a model's review of the code.

**Symptom.** In a unit test, one node reported no free space for 50 s, on disks that were an eighth full. Of 100 MiB of retained rows, 34 remained.

**Cause.** After ENOSPC a node reports no free bytes, so its size falls to that of its replicas. `AbsentNodes` counted a full disk as working, and nothing made the release wait.

**Fix.** A release waits 10 s from the time when a node has no free bytes, and a minute if the others could hold less than half of the stored bytes. The rule needs no history, because the same ENOSPC can end the leader. It applies again only after the node has had space above its reserve.

**Rejected.** The 10 minutes of a node that is down: a release frees space on a full disk, so the wait itself can be what stops the jobs.

**Cost.** Jobs that need the space are throttled meanwhile. A disk that stays full for longer, or that another program fills only in part, still shortens the retention, with the usual event.

**Test.** `ShortDisksTest.keepsALongRetentionWhileADiskIsBrieflyFull`, which failed before the fix with and without a change of leader.

## The end of a loan

**Symptom.** The wait was not enough where a long retention lay in another job's unused share. One of four nodes was full or down for 15 s, and 34 of 100 MiB remained, although no job needed the space.

**Cause.** Such a loan lasts only while half of the capacity is free. The fault ended that condition, and each release lowered the job's limit with its usage, which caused the next release.

**Fix.** For 10 minutes after a node goes down or fills up, a loan may use all free space. Rows are still released for a repair, or for a job that lacks space. A longer wait was rejected, because it would stop the job for that time.

**Test.** `ShortDisksTest.keepsALongRetentionInAnotherJobsShareWhileANodeIsFullOrDown`.
