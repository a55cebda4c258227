# A restarting application took another job's disk share

## Found

An independent model tester of the core. After seven restarts without a commit, an embedded job held 136 MiB of a share of 75 MiB, and another job was backpressured at half of its cap.

## Cause

Each new writer got a part of the commit reserve as an overdraft, and the cuts of all earlier ones stayed.

## Fix

[Abandoned cuts are discarded](crash-blocks-embedded-job.md) once they block a writer, so overdrafts no longer add up. The overdraft itself stays, because a job whose limit has fallen needs it to reach a commit.

## Cost

The cuts of the current candidate, and those of a Flink attempt with a commit, are kept. If those fill the share, the newest writer still holds an overdraft beyond it.

## Test

`AbandonedAttemptTest`
