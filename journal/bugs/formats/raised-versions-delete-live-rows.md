# Raised versions lost their order across partitions

**Found by** an independent model tester of the fix. With `full_before` and two partitions, a row that was deleted and inserted again during the snapshot was missing.

**Cause.** [The raise](debezium-lsn-version-drops-changes.md) makes all overlapping changes equal, and a delete wins a tie between partitions.

A model that read the raise found two more cases, and tests on a broker confirmed them. With two topics, a row that moves between two tables during the snapshot has the same tie. And a partition that was added later did not know the snapshot's version, so a moved key's newer change lost against its raised older one, for as long as the snapshot's time was ahead.

**First fix.** A job with `full_before` and several partitions raised nothing, and so kept the original bug.

**Fix.** Every job raises inserts, updates and later snapshot rows. A key leaves a partition only by a delete, so only an overlapping delete is ambiguous, and it stops its partition until `debezium.overlapping_deletes` is set. A partition increase gives all partitions a minimum above every saved snapshot version.

**Open: unread snapshot events.** An independent model tester showed 187 of 400 rows stale after an increase with an unread snapshot, and about 97 with a partly read one, whose remaining rows get the minimum too and tie with the changes. Expected failure: `OrderBarrierTest.ordersAMovedKeyAfterItsUnreadSnapshotRow`.

**A failed fix.** cbc36c44 made the update read the unread records for their snapshot versions, and began the minimum after each partition's last such event. That script then passed. But another tester took a one-row snapshot after the increase: the partition without it raised its older updates, and 38 of 120 rows ended stale. A raise is right only for a change that follows the snapshot, and nothing in a partition without a snapshot event shows that. It was reverted, and `raisesNoChangeAboveALaterSnapshot` keeps that case.

**Rejected.** No integers lie between the snapshot's position and the next change. The lowest version for a first snapshot would make an existing versioned table ignore a reload. Giving inserts one more than deletes fails for a key that moves twice.

**Cost.** The stop also affects a delete whose key is not inserted again, because the source keeps no keys.

**Test.** `EventVersionsTest.stopsAtAnOverlappingDeleteWhoseKeyMayBeInSeveralPartitions`, `OrderBarrierTest.ordersAMovedKeyAfterItsRaisedVersion`, `stopsAtADeleteThatOverlapsASnapshotInOneOfTwoTopics`.

**Open: a false stop.** The source does not know which column is the version, so a delete also stops if it overlaps the snapshot only in a mapped time, and the version is `lsn`. Passing it the column would need the coordinator to restart the writers whenever `version_column` changes, which is a new effect of a Raft command. `debezium.overlapping_deletes` passes it. Expected failure: `EventVersionsTest.appliesADeleteThatOverlapsTheSnapshotOnlyInItsTime`.

## Unread changes tied after an increase

**Found by** an independent model tester of Debezium. With a saved snapshot and a backlog that overlapped it, a partition increase left 48 to 202 of 12,000 rows stale.

**Cause.** Every unread change got the new minimum, also one from before the increase, so it tied with its key's next change in another partition.

**Fix.** A record gets one less if only a former partition count places its key in its partition. Kafka records no offsets for an increase, and a producer keeps the old count for some time, so no offset could separate them.

**What remains.** That takes Kafka Connect's default partitioner, murmur2. Under another one the ties remain, and a key that moves between two old partitions can also tie with its saved row, if its new record happens to fit the former count. Changes from both sides of two increases within one such backlog can be misordered too.

**Cost.** One key hash for each partition count, only for a change below the minimum.

**Test.** `OrderBarrierTest.ordersAMovedKeyAfterItsUnreadRaisedVersion`, which failed before, and the expected failure `ordersAMovedKeyAfterItsUnreadRaisedVersionUnderACustomPartitioner`. The tester's script passed twice with the fix. It also passed once on release 0.4.0, which raises nothing, so the ties were a regression of the raise.
