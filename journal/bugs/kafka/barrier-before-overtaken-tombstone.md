# An order barrier before an overtaken tombstone

A job whose only keyed sink has a `version_column`, and which deletes nothing, does not stop at a partition increase. It can be stopped at a tombstone in one partition, and save the key's newer row from another old partition. An update that set `partitions` and `tombstones: delete` then added an order barrier, after which the older tombstone wins. The update inferred that the job had stopped at the increase, because it had read no new partition.

| Option | Result |
|---|---|
| Refuse an update that sets both keys | Two updates in a row give the same barrier |
| Record that the partition is behind its confirmed high watermark, as guarded jobs do | The test still failed: only a guarded job confirms watermarks |
| Such a job always records in its offsets that a record may have been overtaken | The update added no barrier, but `TopicChangesTest.idleUpsertJobSavesThatItHasCaughtUp` then stopped falsely at compacted records, in both of two runs. Reverted. |
| The same, but only in a partition that has passed a record | Chosen. Both tests pass. |

The idle test waits for the first non-empty offset, which it expects to have the tombstone horizon. The flag made the reader encode its start position before any fetch, so the test closed the job without a horizon. Waiting for the position part did not help, because that part was encoded too. The lead that `TopicState` mishandles such an offset was wrong.

**Test.** `OrderBarrierTest.addsNoBarrierBeforeAnOvertakenTombstone`.
