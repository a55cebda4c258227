# After one crash, a job could not write a checkpoint that fitted its share

## Found

An independent model tester of the core. An application was killed after it had staged 90 MiB of a share of 150 MiB. Its replay blocked until it failed, and so did every restart.

## Cause

Only a commit or an eighth successor discarded the dead writer's cuts, and the commit needed their space.

## Fix

From feature level 0.5, if a backpressured writer has had only the commit reserve for 5 s, the leader discards the earlier attempts of its vnodes that no longer poll. Those that no checkpoint names go first; a late `createCheckpoint` of them is refused before anything is stored. Only then follow the oldest [replaced candidates](late-store-loses-checkpoint.md), as many bytes as the writer has written in each round. The command checks again that the current candidate does not name them. A Flink attempt with a committed cut stays, because a savepoint may name its later ones.

## Cost

A new Raft command. The replay waits 5 s. The cuts of the newest created checkpoint must stay, and can still block the replay. The error then names `discardPendingCheckpoint`. The log cannot give them up itself: an application whose store write has failed sends the same requests as one whose write [lands late](late-store-loses-checkpoint.md), and the second would lose saved rows.

## Test

`AbandonedAttemptTest`
