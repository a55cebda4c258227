# `sink pause` returned while the target was open

**Found by** an independent model tester of the operator's tools.

**Symptom.** With a frozen or killed worker, the runbook's restore of a SQLite file left 27,948 of 40,000 rows or a
malformed file, and `job wait` exited with 0.

**Cause.** The command only replicated a flag. The write-ahead log of the worker's connection remained, and SQLite
applied it to the backup that was copied over the file.

**Fix.** The command waits until every lane has reported the pause and has been told to stay paused. That alone does
not help if the lane has moved from a killed or frozen worker. So a lane first calls `Sink.prepareForRestore`, in which
SQLite empties the write-ahead log. That fails while a frozen worker has a transaction open, and the command then
times out with the cause.

The first version ignored that failure on a lane that had claimed the file, so that another program's lock would not fail a
pause. An independent model tester then corrupted a file: a read-only query blocked the checkpoint, and such a connection does
not checkpoint when it closes. The pause now waits for any open transaction.

**Cost.** The command takes until the lanes' next reports, and fails after a minute if no worker is up. The sink is
paused in either case.

**Tests.** `SinkAdministrationTest.showsAPauseAsPendingUntilEveryLaneHasClosedTheTarget` and
`SqliteSinkTest.leavesNoWriteAheadLogForABackupThatIsCopiedOverTheFile`.
