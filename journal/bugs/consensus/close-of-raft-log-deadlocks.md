# Closing the Raft log could deadlock

**Found by** `DiskDamageTest.stopsLeaderThatCannotReadTheEntriesThatAFollowerLacks`, which failed once on a busy machine. A loop of its steps hung in the 36th run.

**Symptom.** A coordinator's stop took its whole timeout of 10 s, and the data directory stayed locked until the process ended. In a test, the restarted member could not start. No entry was lost.

**Cause.** Ratis 3.3.0 joins its cache eviction thread while it holds the log's write lock (`SegmentedRaftLog.close`), and that thread may be waiting for the same lock. A read of an old segment just before the close starts an eviction.

**Fix.** `RaftMember` ends that thread first, by reflection, because Ratis has no method for it.

**Cost.** A Ratis release that renames the field brings a warning and the old behavior.

**Test.** `RatisLogTest.releasesItsDirectoryIfACacheEvictionStartsDuringTheClose` fails without the fix.
