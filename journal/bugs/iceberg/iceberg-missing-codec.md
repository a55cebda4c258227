# A table that named Brotli got no rows, and a rejection was never staged again

**Found by** an independent model tester of the Iceberg sink, and by writing a missing test.

**Brotli and LZO.** Parquet names a Hadoop class for each that it does not ship, so the sink retried for ever. It now writes Zstandard, Iceberg's default, while the class is missing. Each file records its codec, so readers see no difference. Test: `StagedFilesTest.writesFilesWithAnyCodecThatTheTableNames`.

**Rejections.** Files that a commit rejects are staged again once the partitioning has changed. That missed a REST catalog's `BadRequestException`. Test: `RestCatalogTest.stagesRejectedFilesAgainOnceThePartitioningHasChanged`.

**Cost.** None.
