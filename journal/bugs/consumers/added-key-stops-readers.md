# A new encryption key made open readers report corrupt data

## Found

An independent model tester of the consumers. `consume --follow` ended with "the block is encrypted, but its log has no key" after `job update`.

## Cause

A reader keeps the job's settings from its start, and the coordinator restarts only the readers on workers.

## Fix

At an invalid block, a reader without a key asks whether the job now has one, and then ends with `FENCED`. Fencing in the coordinator would change a Raft command, and so wait for the finalization.

## Cost

One request at an invalid block.

## Test

`ConsumerIT.fencesAReaderWhoseJobGainsAKey`
