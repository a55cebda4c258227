# A Valkey upsert applied an update as a delete

**Symptom.** An independent model tester of the Valkey sink let a server lose writes under two jobs that share a prefix. The repair deleted 1,000 hashes, with the other job's sums.

**Cause.** Only the combiner and the version filter paired the halves of an update. Single rows of a sink without `version_column` reached the script as they were.

**Fix.** Every upsert passes its rows through `UpdateBeforeFilter`, [as the Kafka sink does](../kafka/sink-update-tombstones.md). The version filter's own pairing is gone.

**Cost.** Not measured.

**Test.** `UpdatePairingContract`
