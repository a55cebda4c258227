# A rewind lowered the counter `sink_committed_rows_total`

**Found by** an independent model tester of the pipeline.

**Symptom.** After a failover of the warehouse, Prometheus took the decrease for a reset and added the counter's whole value, and the status showed -6,284 rows/s.

**Cause.** The counter and the rate followed the truncation points, which a rewind lowers.

**Fix.** The counter is the highest value of the leader's term, and the rate ignores decreases.

**Cost.** One optional field. A coordinator that becomes leader again during a redelivery exports a lower value than before.

**Test.** `RateMeterTest.keepsTheRateAndTheHighestTotalAcrossARewind`.
