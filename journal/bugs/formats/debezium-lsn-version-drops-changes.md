# A version from `source.lsn` dropped changes that overlap the snapshot

**Found by** an independent model tester of the connectors. 16 cards that were blocked during Debezium's snapshot stayed active in a table with `version_column: lsn`.

**Cause.** A snapshot event has the slot's position, and a streamed one that of its change. A transaction that commits after the snapshot can have the lower one, and so can `source.ts_ms`.

**Fix.** Each partition saves the highest such values of its snapshot events. While a sink has a version column, `EventVersions` raises a later change to them, and of equal versions the later row wins. Without such a sink the values stay, and a lower one makes the saved rows unproven for a later versioned sink.

**Rejected.** The lowest version for snapshot events would make the sink ignore a second snapshot. A refusal would also hit the many jobs whose snapshot overlaps nothing.

**Cost.** The job's other sinks get the raised value too. A partition that has passed its snapshot under 0.4.0 has no saved value.

**Test.** `EventVersionsTest.raisesAChangeThatOverlapsTheSnapshotOnlyForAVersionedSink`, `PartitionHistoryTest`.
