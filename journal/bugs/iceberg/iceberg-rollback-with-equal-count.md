# An Iceberg rollback passed if other writers made up its row count

Recorded as a limit in `../../decisions/iceberg-table-history.md`. With the ancestry gone, a table with exactly the sink's number of rows counted as intact, so rows that were rolled back were never written again.

**Fix.** The count is no evidence any more. Two changes keep the resulting stop rare. The search for an expired ancestor follows the log of each older metadata file, so it no longer ends after 100 commits. And a connection remembers its last result, which outlasts a later expiry where the catalog denies access to metadata files.

**Cost.** The sink stops with "cannot determine" on an intact table if, before it looks, its last files were compacted, its snapshot expired and the earlier metadata files were deleted. That state has the same metadata as a rollback followed by an append and a compaction, so no reader of the table can tell them apart. The error names the property that resumes the sink. The field `skipped-rows`, which only served the count, is no longer written.

**Test.** `TableHistoryTest`, the cases with `appendWithEpoch` and `fillMetadataLog`.
