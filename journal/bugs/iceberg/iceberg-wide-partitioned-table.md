# A wide, partitioned Iceberg table could not be written

Found by an independent model tester of the Iceberg sink. With 2,000 columns and `partition_by`, the sink stopped with an `IllegalArgumentException` from Parquet.

**Cause.** The dictionary size was the lane's share of memory divided by the number of columns, and fell below Parquet's first slab of 64 bytes.

**Fix.** It is at least 128 bytes, which the fixed memory of each column covers.

**Test.** `PartitionedTableTest.writesWideTableWithTheMinimumMemory`.
