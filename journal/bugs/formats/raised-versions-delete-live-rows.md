# Raised versions lost their order across partitions

**Found by** an independent model tester of the fix. With `full_before` and two partitions, a row that was deleted and inserted again during the snapshot was missing.

**Cause.** [The raise](debezium-lsn-version-drops-changes.md) makes all overlapping changes equal, and a delete wins a tie between partitions.

A model that read the raise found two more cases, and tests on a broker confirmed them. With two topics, a row that moves between two tables during the snapshot has the same tie. And a partition that was added later did not know the snapshot's version, so a moved key's newer change lost against its raised older one, for as long as the snapshot's time was ahead.

**First fix.** A job with `full_before` and several partitions raised nothing, and so kept the original bug.

**Fix.** Every job raises inserts, updates and later snapshot rows. A key leaves a partition only by a delete, so only an overlapping delete is ambiguous, and it stops its partition until `debezium.overlapping_deletes` is set. A partition increase gives all partitions a minimum above every saved snapshot version.

**Unread snapshot events.** An independent model tester then showed 187 of 400 rows stale after an increase with an unread snapshot, and about 97 with a partly read one, whose remaining rows got the minimum too and tied with the changes. The update now reads the unread records for their snapshot versions, and in each partition the minimum begins after the last such event. Applying it to all changes was rejected, because those from before the snapshot would tie as well. Test: `OrderBarrierTest.ordersAMovedKeyAfterItsUnreadSnapshotRow`, which failed before.

**Open.** A change can still tie or lose if it moves its key to an old partition, and precedes a later chunk of an incremental snapshot there. The same two partitions result if the change precedes the increase and the chunk of its key follows it, and then the chunk must win. Expected failure: `ordersAMovedKeyAfterAnEarlierChunkOfAnUnreadSnapshot`.

**Rejected.** No integers lie between the snapshot's position and the next change. The lowest version for a first snapshot would make an existing versioned table ignore a reload. Giving inserts one more than deletes fails for a key that moves twice.

**Cost.** The stop also affects a delete whose key is not inserted again, because the source keeps no keys.

**Test.** `EventVersionsTest.stopsAtAnOverlappingDeleteWhoseKeyMayBeInSeveralPartitions`, `OrderBarrierTest.ordersAMovedKeyAfterItsRaisedVersion`, `stopsAtADeleteThatOverlapsASnapshotInOneOfTwoTopics`.

**Open: a false stop.** The source does not know which column is the version, so a delete also stops if it overlaps the snapshot only in a mapped time, and the version is `lsn`. Passing it the column would need the coordinator to restart the writers whenever `version_column` changes, which is a new effect of a Raft command. `debezium.overlapping_deletes` passes it. Expected failure: `EventVersionsTest.appliesADeleteThatOverlapsTheSnapshotOnlyInItsTime`.
