# Each hung call doubled an Iceberg lane's timeout for good

Found by an independent model tester of the Iceberg sink. Four half-open catalog connections, with healthy commits between them, stalled the sink for 16, 31, 61 and 121 s, while the status showed `running`.

**Cause.** Only a transactional commit lowered a raised timeout, and a coordinated lane makes none. The status showed a coordinated call only after that same timeout.

**Fix.** A successful stage lowers the timeouts, to no less than four times the slowest call since the last one. A commit does not, because it can succeed between the attempts of a slow stage. A hung commit or read shows in the status like any other sink's.

**Tests.** `CoordinatedFailureTest.abortsEachHungCommitAfterTheConfiguredTimeout`, `showsAHungCommitBeforeItsTimeout` and `keepsTheTimeoutThatASlowStageNeeds`.
