# An external job is stuck before its first checkpoint, below its disk share

**Found** by seed 93000494 of `external-small-disks`, at `c9cd2ff8`. It replays.

**Symptom.** One job holds 148.0 KiB with a share of 74.4 KiB. The other has staged 409 rows in 28 KiB, and reports that uncommitted rows fill its disk space. It completes no checkpoint within the recovery's deadline.

**Cause.** Not established. The first job may have filled the disks before the second was submitted, or its share may have grown (`2423d8c9`, `86f612c2`), which would make this a regression.

**Fix.** None tried.

**Test.** The expected failure `DiskShareIssuesTest.completesTheFirstCheckpointBesideAJobAboveItsShare`
