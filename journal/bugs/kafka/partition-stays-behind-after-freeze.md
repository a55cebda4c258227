# A backlog was read at two polls a second

**Found by** an independent model tester of the Kafka source. After a freeze of 10 s, a job fell behind for good on an idle worker.

**Cause.** A poll that ended at its byte limit or at an empty fetch buffer counted as drained. After 16 early wakes the actor slept 500 ms each time, which lowered its measured rate further.

**Fix.** `PartitionReader.isBlocked` is also true while the position is below the last stable offset of the last response. Each such poll renews one early wake, so the next chunk ends the sleep. A reader that has caught up is still left to the timer.

**Rejected.** Removing the limit of early wakes would poll a steady source for each chunk.

**Cost.** More polls during a backlog. The CPU time of a job at full speed is not measured.

**Test.** `KafkaSourceTest.hasBlockedInputWhileABacklogExceedsItsBuffer`.
