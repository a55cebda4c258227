# A checkpoint that was given up still committed

## Found

An independent model tester of the core. A standby gave up the primary's checkpoint and stored its own. The primary restarted and committed the discarded one, and the standby's 1,000 saved rows never arrived.

## Cause

`discardPendingCheckpoint` removed only the record of the candidate. Its cuts stayed, and a restore may replace any candidate.

## Fix

The client names the pending attempts that it has seen, and from feature level 0.5 the command discards them. If the caller's own start is uncommitted, they stay, and refuse later epochs. Discarding whatever is pending when the command applies was rejected, because a delayed copy of the request would destroy the caller's next checkpoint. Flink's `withDiscardPendingCheckpoint()` is unchanged, because it repeats the call at every restore.

## Cost

One more request for each call. It needs the finalization, and a client of 0.5.0.

## Test

`EmbeddedCandidateTest.discardedCheckpointNeverCommits`, `discardKeepsAnUncommittedStartOfTheSameWriter`
