# A blob node's restart released a long retention

**Finder:** an independent model tester who followed up leads.

**Symptom.** Blob nodes of 800, 800, 800 and 40 MiB held 234 MiB of a job with `retention: 36h`. One large node was restarted within 8 s. The retention fell to 17 s, and a restore from a backup of 100 s before ended with 8,990 of 300,000 rows.

**Cause.** Only the capacity waited for a node's return. Free space came from the nodes that were usable at that moment, so every new blob needed the small node, and the shortfall remained after each release.

**Fix.** `AbsentNodes` holds back early releases while a node is down or excluded: for the repair delay of 10 s, and for 10 minutes if the other nodes could hold less than half of the stored bytes.

**Rejected.**
- A second budget with the absent node's last reported space. A new leader does not know that space.
- Ten minutes in every case. With equal disks that a long retention has filled, each lost node would throttle the job and block repair for that time, to save about a quarter of the retention.

**Cost.** A job that lacks space is throttled during the wait.

**Test.** `ShortDisksTest.keepsALongRetentionWhileTheNodeThatHoldsMostOfTheCapacityReboots`.
