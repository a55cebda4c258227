# The raise to feature level 0.5 ended every consumer's readers

## Found

An independent model tester of the upgrade, before the release. Two `consume --follow` processes exited at `cluster finalize-upgrade`, and blamed a later reader.

## Cause

The raise ends the generation of every sink. A worker starts its sink tasks again, and nothing does that for an application's readers. The raise to 0.4 never met a consumer.

## Fix

The raise to 0.5 leaves consumers alone.

## Cost

An open reader keeps the job's settings from before the raise, so it gets the limit on plaintext blocks only when it is opened again.

## Test

`FeatureLevelTest.raiseLeavesTheReadersOfAConsumerRunning`
