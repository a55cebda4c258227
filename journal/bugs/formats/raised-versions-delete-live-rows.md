# Raised versions lost their order across partitions

**Found by** an independent model tester of the fix. With `full_before` and two partitions, a row that was deleted and inserted again during the snapshot was missing.

**Cause.** [The raise](debezium-lsn-version-drops-changes.md) makes all overlapping changes equal, and a delete wins a tie between partitions.

**Fix.** A job with `full_before` and several partitions raises nothing, as in 0.4.0. It keeps the original bug, as a known issue.

**Rejected.** No integers lie between the snapshot's position and the next change. The lowest version for a first snapshot would make an existing versioned table ignore a reload.

**Cost.** Not measured.

**Test.** `ConnectRecordTest.keepsTheOrderOfOverlappingChangesWhoseKeyMayBeInSeveralPartitions`.
