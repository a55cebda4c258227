# `trust_timestamps` misordered keys whose own timestamps were right

**Found by** an independent model tester of the Kafka source.

**Symptom.** One record of another key with a later timestamp at the start of each old partition left 509 of 1,000 keys stale.

**Cause.** The planner ranked a record by the highest timestamp of its partition so far, and the option skipped the pass that saw the contradiction.

**Fix.** A stage now ends, in each partition, at the first record whose key has an earlier unread record in another partition, by their own timestamps. If every partition's next record is blocked, the timestamps contradict the offsets and the update is refused, with or without the option. The option only breaks ties and allows a new partition before an old one.

**Rejected.** Deleting the option leaves a job with tombstones no way past one pair of equal timestamps, or past a second growth, because `version_column` does not order tombstones.

**Cost.** Not measured.

**Test.** `KeyOrderTest.ordersAKeyByItsOwnTimestampsBehindALaterOneOfAnotherKey` and `refusesTimestampsThatContradictTheOffsetsEvenIfTheyAreTrusted`.
