# The position table of a dropped job disabled its successor's check

**Found by** an independent model tester of the Kafka source. The successor was the only writer, and 100 of 100 keys that the dropped job had deleted ended stale, without a stop.

**Cause.** A position in the target counted as foreign if any other log had an entry for its key, even one that had ended before the check started.

**Fix.** The position table records which logs had ended when its header was written, and their tables are not read. For other logs, and in tables that 0.4.0 has created, a position is foreign only if the other log's entry equals it or has no position.

**Rejected or failed.** Ignoring every ended log would misread the positions of a job that joined later and has ended since. Equality alone fails if both jobs use the same vnode and epoch for a key.

**Cost.** Not measured.

**Test.** `SqlKeyOrderContract.stopsAtAMovedKeyThatADroppedJobHasDeleted`
