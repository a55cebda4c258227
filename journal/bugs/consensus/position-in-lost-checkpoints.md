# A consumer's position in lost checkpoints skipped saved rows

**Found by** an independent model tester of the consumers.

**Symptom.** The position was refused only until the log had reused its epoch. `ConsumerJob` then ended with 45,498 of 60,000 rows.

**Cause.** A position named only the consumer and epochs.

**Fix.** The log records its end at each accepted loss, and later positions carry the id of the new history. One of an earlier history is refused beyond that end. The Flink source also compares the sequences that it stores within an epoch.

**Cost.** Needs feature level 0.5 and the new client library. A client of 0.4.0 refuses the new positions, and its own lack the id.

**Test.** `PositionHistoryTest`. The comparison in the Flink source has no test.

## A restore of the whole cluster records no loss

**Found by** an independent model tester of the core, by reading.

**Cause.** Only an accepted loss changes the history id, so a position in a discarded checkpoint was valid again once the log had reused its epoch.

**Fix.** A poll gives a consumer the fingerprint of each checkpoint, and a position ends with that of its epoch. The next reader compares it with the log's. It has the form of an empty vnode run, so a client of 0.4.0 accepts the position, and no feature level is needed.

**Rejected.** The fingerprint of the log's head, which polls had already. It would refuse the valid position of a consumer that was behind.

**Cost.** Up to 23 characters in a position, and 13 bytes for each epoch in a consumer's poll. A position is not compared once its epoch has left the history of 10,000 checkpoints.

**Tests.** `PositionHistoryTest.refusesAPositionWhoseEpochHasAnotherCheckpoint`, `RestoredClusterTest.givesAConsumerTheFingerprintsOfItsEpochsAndOfItsPositions`.

## A running reader outlived such a restore

**Found by** an independent model tester of restores. `consume --follow` had printed a discarded epoch. It skipped the 1,000 saved rows of the reused one, and committed past them.

**Cause.** The backup had the reader's generation, and only sink tasks reported the checkpoints that they had seen.

**Fix.** A reader's polls, heartbeats and commits name them, and a leader that lacks one answers `FENCED`. The polls must, because rows would otherwise be delivered before the next heartbeat.

**Cost.** About 25 bytes in each request. Both sides need this release.

**Test.** `RestoredClusterTest.fencesAReaderWhoseCheckpointTheLogLacks`.

## A Flink state within the first discarded epoch

**Found by** an independent model tester of the fingerprints. Flink had checkpointed after 304 of an epoch's 1,000 rows, and the whole cluster was restored to the epoch before. The source then skipped 304 saved rows.

**Cause.** Its state is the last barrier's position, which is valid, and sequences within the next epoch, which are compared only with accepted losses.

**Fix.** `LogReader.getBarrierBeforeRows` returns the last barrier with the epoch and the fingerprint of the rows that are being delivered, and the source stores that position. The next reader refuses it if the log has not reached that epoch, or has another checkpoint for it. A restored reader keeps the suffix until a barrier reaches the epoch, because the restored sequences stay in the state until then. The suffix has the form of two empty vnode runs, so the state's format is unchanged.

By reading, no other consumer has the mistake: `consume` and `ConsumerJob` store only barriers.

**Cost.** Up to about 35 characters in a position. The source allocates one barrier for each chunk of rows.

**Open.** A position of release 0.4.0 has no fingerprint, and the log has none for an evicted checkpoint. Such a position has the same text, or meets the same log, whether it was read before or after the restore. The first must be refused, and the second must continue. An independent model tester of the fix showed a third way to it: a reader that lags by over 10,000 checkpoints gets no fingerprint either. Its position at epoch 691 was accepted after a restore to epoch 335. A later checkpoint as a witness was not built: a restore to epoch 5,000 discards that witness too, and keeps the position valid. The expected failure is `PositionHistoryTest.refusesADiscardedPositionWithoutAFingerprintToCompare`.

**Tests.** `SourceClusterRestoreIT` restores a real cluster. `refusesAStateWithinTheFirstDiscardedEpoch` failed before, and `continuesWithinAnEpochThatTheBackupHas` covers the valid state. `PositionHistoryTest` has the text and a log that ends before the epoch.
