# One Parquet property failed every large Iceberg range

Found by an independent model tester of the Iceberg sink. With `write.parquet.row-group-size-track-uncompressed`, a range that filled a row group was retried for ever.

**Cause.** `BatchWriter` writes 128 rows ahead, and the property lets Iceberg end a row group after any row. A check caught that, so no wrong row was written.

**Fix.** The sink's writer turns the property off, as it fixes the two check counts. The lane's memory already limits a row group to 16 MiB.

**Test.** `JdbcCatalogTest.keepsColumnsAlignedAcrossPagesAndRowGroups`.
