# An incremental snapshot stopped every sink that is versioned by `lsn`

**Found by** an independent model tester of Debezium 3.7.1. With a dead-letter table, the snapshot's rows became letters instead.

**Cause.** Those events have a null `source.lsn`, which the source saved.

**Fix.** While a sink has a version, such a row gets the first element of `source.sequence`, the last commit that the connector has streamed. That exceeds every earlier change in every partition. As after any snapshot, later changes get at least that value. Without a versioned sink the null stays, and makes the saved rows unproven for a later one. Before the first commit, as a tester showed with `read.only`, that element is null, and the row gets the second, the stream's position.

**Rejected.** The partition's highest version is unknown after an upgrade, and to a new job on a filled table.

**Cost.** One more decoding of each such event; not measured.

**Test.** `EventVersionsTest.givesAnIncrementalSnapshotThePositionOfTheLastCommit`, which failed before.
