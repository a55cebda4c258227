# Producers' timestamps misordered a key that moved between two old partitions

**Found by** models that reviewed the handling of partition growth.

**Symptom.** A record under the old count had a later timestamp than the key's next one. The stages released the newer record first, with no error.

**Cause.** `StagePlanner` doubted timestamps only if they put a new partition before an old one.

**Fix.** `PresentPartitioner` samples the topic's last 2,000 offsets. If exactly one standard hash explains them, it tells whether a record is in its key's former partition. That is no proof of the order either: a producer that adopts the count late leaves the same records as a fast clock. So the update is refused if hash and timestamps disagree, and the operator chooses `trust_timestamps` or `trust_partitioner`. Equal timestamps are still refused without one of them, since coarse timestamps of two producers show no order; `trust_timestamps` now puts the former partition first, where it took the lower number.

**Cost.** One short scan for each stage, and one more option.

**Still open.** Without a record key, under a custom partitioner or with fewer than 16 keys outside partition 0, only the timestamps remain; `kafka-undetectable-input.md` has the proof. An unread record in the former partition whose timestamp follows that of a saved record is released, because it equals the record of a late producer, which is right to release.

**Test.** `PartitionerChangeTest.ordersByThePartitionerOnRequestIfTheTimestampsDisagree`, `ordersEqualTimestampsByThePartitionerIfTheyAreTrusted`. Expected failure: `KeyOrderTest.expectedFailureProducersTimestampsMisorderAKey`.
