# A rewind of a plug-in sink overwrote moved keys

## Found

A model's audit of the guarantees. The SQL sinks had the same fault, with 336 of 1,001 keys right, until they got `readSequenceSum`.

## Cause

After a restore to before an order barrier, a lane that has lost no commit writes the later rows of moved keys. The rewind of the other lanes then overwrites them. Without `readSequenceSum`, no lane can see the others' progress.

## Fix

The later rows are right, and only the rewind does harm. So while a passed barrier is retained, the rewind of such a sink stops. The way on is a restore while the sink is paused, and `sink rewind --trust-target`. A failover needs no stop, because no lane writes to the new timeline before it is recorded.

## Other options

Refusing the barrier would refuse a topic's growth for these sinks. Passing it only once it is released would hold them for a whole retention. Neither was built.

## Cost

Such a rewind needs the flag even if the sink was paused, or the backup follows the barrier. The claim has the new field `sequence_sum_unknown`.

## Test

`ClaimReviewTest.refusesARewindAcrossAnOrderBarrierWithoutASequenceSum`
