# The log discarded a checkpoint whose store write completed late

## Found

An independent model tester of the core. A row lock delayed the application's compare-and-set through ten restarts. The first write then committed, and every restore failed with "the cuts of writer attempt 2 were discarded".

## Cause

`CheckpointChains` keeps one candidate for each epoch, so a later run's checkpoint replaced the first. Its attempt then counted as unused, and was discarded at its eighth successor. Nothing had shown that it was not stored.

## Fix

From feature level 0.5, an attempt records the last epoch that an embedded application has prepared with it, and is kept until that epoch is committed. At 500 such candidates `createCheckpoint` is refused and names `discardPendingCheckpoint`. Dropping the oldest at a higher count would only move the loss. Flink runs are unchanged.

## Cost

An application that restarts again and again without storing keeps one checkpoint's rows on the disks for each restart, where it kept those of eight. It changes a Raft command, so it needs the finalization.

## Test

`EmbeddedCandidateTest.restoresACheckpointThatIsStoredAfterManyRestarts`, `refusesACandidateAboveTheLimitUntilTheOthersAreGivenUp`
