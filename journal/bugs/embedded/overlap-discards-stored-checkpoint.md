# An overlapping instance destroyed the other's stored checkpoint

## Found

An independent model tester of the core. Two instances opened their writers in turn. The second one's `createCheckpoint` made the stored checkpoint of the first unrestorable.

## Cause

As in [the late store write](late-store-loses-checkpoint.md), the replaced candidate's attempt counted as unused. It had opened and closed while a writer of the other instance was open, so the same command discarded it.

## Fix

The same.

## Cost

The same.

## Test

`EmbeddedCandidateTest.overlappingInstanceLeavesTheStoredCheckpointIntact`
