# Removing a lost zone's nodes, or restarting a new zone's first node, released a long retention

**Found by** an independent model tester of [the fix for a new zone](bug-new-zone-releases-retention.md).

**Symptom.** `node remove` of four dead nodes, one by one, took the capacity from 158 to 59 MiB and back, and a restore ended with 13,400 of 128,760 rows. One restart of a new zone's first node did the same.

**Cause.** The capacity is never more than all known nodes hold in three domains, dead ones included. The first fix waited only while three domains were up, and overwrote its earlier capacity whenever two were.

**Fix.** `SpreadWait` follows no event. A release waits while the capacity is below both its maximum of the last 10 minutes and what the working nodes hold in two domains. A lost node lowers both, so repair does not wait for it.

**Cost.** Draining a node of the smallest zone can also throttle a job for 10 minutes before its retention is shortened.

**Test.** `ShortDisksTest.keepsALongRetentionWhileTheOnlyNodeOfASmallThirdDomainIsDown`, which failed before the fix.
