# A lower `checkpoint_interval` waited for the old one

**Found by** an independent model tester of the core.

**Symptom.** After `job set --checkpoint-interval 1s` on a job with 1 h, no checkpoint came within 40 s.

**Cause.** The next barrier and its timer were computed from the old interval.

**Fix.** `BarrierSchedule.followInterval` brings the next barrier to at most one new interval from now, and the timer is set
again.

**Cost.** None known.

**Test.** `CheckpointTest.bringsTheNextBarrierForwardWhenTheIntervalIsLowered`.
