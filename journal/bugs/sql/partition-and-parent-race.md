# Two clusters loaded one file into a partition and into its parent

**Found by** an independent model tester of the guards. With simultaneous first claims, 7 of 18 pairs of sinks both finished, and the table had every row twice.

**Cause.** Each claim locked the writer records under its own table's id, so neither transaction saw the other's record.

**Fix.** A claim locks the partition root first. It still locks its own table too, as 0.4.0 does.

**Cost.** Not measured.

**Test.** `WriterLockTest`
