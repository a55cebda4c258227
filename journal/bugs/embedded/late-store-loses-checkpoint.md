# The log discarded a checkpoint whose store write completed late

## Found

An independent model tester of the core. A row lock delayed the application's compare-and-set through ten restarts. The first write then committed, and every restore failed with "the cuts of writer attempt 2 were discarded".

## Cause

`CheckpointChains` keeps one candidate for each epoch, so a later run's checkpoint replaced the first. Its attempt then counted as unused, and was discarded at its eighth successor. Nothing had shown that it was not stored.

## Fix

From feature level 0.5, an attempt records the last epoch that an embedded application has prepared with it, and is kept until that epoch is committed. Flink runs are unchanged.

## Failed attempt

The first fix kept every candidate, and refused `createCheckpoint` at 500. An independent model tester of the fix showed that a restart loop during an outage of the application's store then blocked the job for good: after 18 restarts on small disks, or after 500 with a client of 0.4.0, which cannot discard. The log cannot tell a failed store write from a late one, so bounded space cannot keep them all. It now discards the oldest replaced candidates above 500, or when they [block a writer](crash-blocks-embedded-job.md). A store write that lands after that still makes the restore fail, which is a known issue.

## Cost

An application that restarts again and again without storing keeps one checkpoint's rows on the disks for each restart, where it kept those of eight. It changes a Raft command, so it needs the finalization.

## Test

`EmbeddedCandidateTest.restoresACheckpointThatIsStoredAfterManyRestarts`, `discardsOnlyTheOldestCandidatesAboveTheLimit`, `AbandonedAttemptTest`, and the expected failure `restoresACheckpointThatIsStoredAfterFiveHundredLaterOnes`
