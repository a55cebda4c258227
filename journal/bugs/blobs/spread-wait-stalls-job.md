# A small loss of disk space in one zone stopped a job for 10 minutes

**Found by** an independent model tester of [the wait for a third zone](../retention/zone-removal-releases-retention.md), which caused it.

**Symptom.** Another program wrote 8 MiB on one of six nodes. A job whose long retention filled the disks went from 558 rows/s to none, with no warning.

**Cause.** `SpreadWait` waited after any fall of 1% in one zone's size, and a job at its limit takes rows only as it releases others.

**Fix.** It waits only after a change of the registered nodes, and for a fall of a fifth. A new leader waits only if the stored bytes exceed the capacity. The job's status has a warning meanwhile.

**Cost.** The first steps of removing a large zone may release up to a fifth of the capacity.

**Test.** `ShortDisksTest.releasesAtOnceIfAnotherProgramTakesSpaceInOneDomain`, which failed before the fix.
