# NaN in a partition column stopped the Iceberg sink for good

Found by two independent model testers, of the Iceberg sink and of other systems' bug reports. The commit was rejected with an error that quoted the value, and removing the partition field did not resume the sink.

**Cause.** Iceberg's JSON form of a data file writes NaN as a string, and does not read that back. The coordinator then offered the same staged files for ever.

**Fix.** Files are described by a manifest (`iceberg-oversized-commit.md`), which holds any partition value. A truncated decimal that exceeds its precision is rejected while staging, with its row. A commit that is rejected while its files have an outdated spec has the range staged again. Staging again after every rejection was not chosen: a wrong clock or an unlogged catalog would leave new orphan files at each retry.

**Tests.** `StagedFilesTest.commitsPartitionValuesThatAreNotFinite`, `PartitionedTableTest.keepsPartitionValueOutOfEncodingErrors`.
