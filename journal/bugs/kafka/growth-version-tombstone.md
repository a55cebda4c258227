# A growth misordered tombstones for a sink with `version_column`

**Found by** an independent model tester of the Kafka source.

**Symptom.** After a growth from 2 to 4 partitions, 506 of 1,000 deleted keys remained and 496 of 1,000 live keys were missing, with no error.

**Cause.** A versioned sink declares no need for key order, but a tombstone has no version. Two partitions can share a vnode range, within which the sink trusts the log's order.

**Fix.** `TopicGuard.needsKeyOrder` is also true for an `upsert` sink if tombstones delete or the values are change events. The job then stops at a growth and continues in stages. The sink need not wait at the barriers, because it orders such a delete by its sequence or epoch.

**Failed attempt.** Requiring order for every key refused a valid job in `KafkaChangelogModelIT`, whose keys without tombstones are spread over all partitions. The check and the planner now order only the keys that have a delete.

**Cost.** Such a job needs a `job update` after a growth, and its submission scans the topic.

**Test.** `KeyOrderTest.versionedSinkStopsAtAGrowthIfTombstonesDelete` and `versionedSinkNeedsOrderOnlyForKeysThatHaveADelete`.
