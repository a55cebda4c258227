# Removing a lost zone's nodes, or restarting a new zone's first node, released a long retention

**Found by** an independent model tester of [the fix for a new zone](new-zone-releases-retention.md).

**Symptom.** `node remove` of four dead nodes, one by one, took the capacity from 158 to 59 MiB and back, and a restore ended with 13,400 of 128,760 rows. One restart of a new zone's first node did the same.

**Cause.** The capacity is never more than all known nodes hold in three domains, dead ones included. The first fix waited only while three domains were up, and overwrote its earlier capacity whenever two were.

**Fix.** For 10 minutes after a node was added or removed, `SpreadWait` makes a release wait while the capacity is a fifth below both its recent maximum and what the working nodes hold in two domains. A lost node lowers both, so repair does not wait for it. The first form [waited too often](../blobs/spread-wait-stalls-job.md).

**Cost.** Removing a dead node from a small zone before its replacement has started can throttle a job for 10 minutes, with a warning.

**Test.** `ShortDisksTest.keepsALongRetentionWhileTheOnlyNodeOfASmallThirdDomainIsDown`, which failed before the fix.
