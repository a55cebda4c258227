# "Cannot determine" on an intact Iceberg table

It was recorded in `../../decisions/iceberg-table-history.md`, and loses no row. It no longer follows from 100 commits by others (`iceberg-rollback-with-equal-count.md`). It remains after a cherry-pick, and where the sink's last files, its snapshot and the earlier metadata files are all gone before it looks.

**Not fixable.** A compacted table and one that was rolled back, refilled and compacted then have the same metadata, so going on would lose rows in the second. A cherry-pick adds one commit's files without those before it, which no prefix of the log describes.

**Test.** The expected failure `TableHistoryTest.continuesOnIntactTableWhoseHistoryAndFilesAreGone`.

The other limits of that time are in `iceberg-many-snapshots.md` and `iceberg-clock-ahead.md`.
