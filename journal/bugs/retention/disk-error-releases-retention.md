# A failed fsync on a blob node released a long retention

**Found by** an independent model tester of the core.

**Symptom.** On blob nodes of 400, 400, 400 and 20 MiB, two failed fsyncs of a large node released a third of a 36 h retention. The disks were a quarter full. A restore then ended with 12,378 of 124,312 rows.

**Cause.** A node with a disk error takes no blobs, so the free space fell to the small node's. `AbsentNodes` made a release wait only for nodes that are down or excluded.

**Fix.** A node without a working disk is absent too.

**Cost.** A job that needs the space is throttled during that wait.

**Test.** `ShortDisksTest.keepsALongRetentionWhileTheNodeThatHoldsMostOfTheCapacityHasADiskError`, which failed before the fix.
