# Idle partitions kept their part of a source's rate limit (open)

**Symptom.** An independent model tester of the Kafka source sent 6,000 records a second to one of three partitions, under a limit of 10,000. The job saved 3,353.

**Cause.** The leader divided the limit by unfinished splits, and an idle partition is never finished.

**Fix.** About once a second, at a checkpoint, the leader divides it by max-min fairness over each writer's saved rows. A writer that has exhausted its share asks for four times as much, any other for 1.2 times its use, and an idle one for 5% of its equal part. The rest is divided by splits, as before.

**Cost.** The headroom of quiet writers is not available to a busy one, so an uneven job reaches at least about 80% of its limit. A writer that wakes beside a saturated one needs three checkpoints for its full part.

**Test.** `SourceSharesTest`

**The fix above, `10a4ed2b`, is reverted.** In the first full test run with it, `RescaleIT` saved a row 1,707 ms late against a limit of 1,000, on a loaded machine. That test had passed without it. Whether the fix or the load was the cause is not established.
