# Debezium's tombstone deleted the newer row of a moved key

**Found by** an independent model tester who added partitions under load. Sinks with `version_column: lsn` stopped, and with the advised `unordered_rows: by_position` each lacked 2 rows.

**Cause.** The delete event has a version, but the tombstone after it has none. One that was unread at the increase could be saved after its key's later insert in another partition.

**Fix.** Once a topic has gained partitions, a job that maps `lsn` and has a versioned sink omits a tombstone that directly follows the delete event of its key. The delete's [position](waiting-insert-loses-to-delete.md) then orders a waiting insert.

**What remains.** A tombstone is still saved if a reader starts at it, if compaction has removed its event, or if keys can be in several partitions. It stops the sink as documented, and so does one from before the increase.

**Cost.** By reading, such a job depends on the bounded list of recent deletes for a waiting insert, where its tombstone had no limit.

**Test.** `EventVersionsTest.omitsTheTombstoneOfADeleteEventAfterAPartitionIncrease`.
