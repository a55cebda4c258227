# The waits succeeded for a finished job whose table was lost

## Found

An independent model tester of the operator's tools. `job wait` and `sink wait` exited with 0, and printed that the table was missing.

## Cause

The connector stops at the claim, so no review marks the vnodes as unverified. The status then replaced `stopped` with `finished`.

## Fix

A stopped sink stays `stopped`, and its job is `draining`. A stop at the claim also shows the sink as unverified, so `sink wait` fails for a running job without a backlog too. A stop at a later row still lets a wait for an earlier epoch succeed.

## Cost

None. A new leader shows the stop after the next report of the sink task.

## Test

`StoppedSinkStatusTest`
