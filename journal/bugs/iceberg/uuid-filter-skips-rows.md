# A lookup by a `uuid` column found no row

**Found by** the developers, who documented it, and an independent model tester of the guards, for whom 300 of 300 lookups skipped their file.

**Cause.** Parquet's bounds of a UUID are unsigned, and Iceberg's Java reader compares them as signed.

**Fix.** The sink turns off Parquet's statistics for `uuid` columns, which removes the bounds of both the files and their row groups.

**Cost.** No reader can skip files by a `uuid` column. Not measured.

**Test.** `ColumnBindingTest.letsAFilterFindEachUuid`
