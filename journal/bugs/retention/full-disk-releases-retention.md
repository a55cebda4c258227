# A briefly full disk released a long retention

**Found by** a model's review of the code.

**Symptom.** In a unit test, one node reported no free space for 50 s, on disks that were an eighth full. Of 100 MiB of retained rows, 34 remained.

**Cause.** After ENOSPC a node reports no free bytes, so its size falls to that of its replicas. `AbsentNodes` counted a full disk as working, and nothing made the release wait.

**Fix.** A release waits 10 s from the time when a node has no free bytes, and a minute if the others could hold less than half of the stored bytes. The rule needs no history, because the same ENOSPC can end the leader. It applies again only after the node has had space above its reserve.

**Rejected.** The 10 minutes of a node that is down: a release frees space on a full disk, so the wait itself can be what stops the jobs.

**Cost.** Jobs that need the space are throttled meanwhile. A disk that stays full for longer, or that another program fills only in part, still shortens the retention, with the usual event.

**Test.** `ShortDisksTest.keepsALongRetentionWhileADiskIsBrieflyFull`, which failed before the fix with and without a change of leader.
