# A long stage timed out although it made progress

**Found by** an independent model tester of the Iceberg sink: two loads made almost no progress for 7 and 10 minutes on an overloaded machine.

**Cause.** One call writes the files of all partitions. Its timeout discarded the finished ones, and a moved lane began again at 15 s. Because a healthy stage could be long, the status showed a hung one only at its timeout.

**Fix.** A coordinated connection reports each step, which restarts the timeout; Iceberg does so for each file that it writes or checks. A stage therefore shows in the status like any call. Lanes report their timeout, and the coordinator passes that of an ended lane on until the next range is staged.

**Cost.** Two protocol fields. A single step that hangs still discards its lane's files of that range.

**Tests.** `CoordinatedFailureTest.finishesALongStageThatMakesProgressInOneAttempt`, `showsAHungStageBeforeItsTimeout` and `continuesWithTheTimeoutOfAnEarlierLaneAndReportsIt`; `LaneMoveTest.passesTheRaisedTimeoutOfAMovedLaneToItsSuccessor`; `StagedFilesTest.reportsProgressForEachFileThatItStagesOrCommits`.
