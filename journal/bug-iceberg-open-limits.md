# Three open limits of the Iceberg sink

They were recorded in `iceberg-writer-memory.md`, `fault-testing.md` and `iceberg-table-history.md`. None loses a row. Each has an expected failure.

**The table's metadata is outside a lane's memory limit.** Every lane's catalog client holds all snapshots, and the committer holds the metrics of all files of a range. Iceberg's commit rewrites the whole snapshot list, so the committer needs it. The other lanes could share one copy; that was not attempted. Test: `WriterMemoryTest.staysWithinItsLimitOnATableWithManySnapshots`.

**A commit from a clock that is ahead makes the sink wait.** Iceberg refuses metadata that is dated over a minute before its predecessor, and `SnapshotProducer` and `TableMetadata.Builder` read the system clock. Rewriting the snapshot's date was considered and not built: it would date every later snapshot in the future, which misleads time travel and expiry, and a REST catalog repeats the check with its own clock. Test: `TableHistoryTest.commitsAfterAWriterWhoseClockIsAnHourAhead`.

**"Cannot determine" on an intact table.** It no longer follows from 100 commits by others (`bug-iceberg-rollback-with-equal-count.md`). It remains after a cherry-pick, and where the sink's last files, its snapshot and the earlier metadata files are all gone before it looks. A compacted table and one that was rolled back, refilled and compacted then have the same metadata, so going on would lose rows in the second. Test: `TableHistoryTest.continuesOnIntactTableWhoseHistoryAndFilesAreGone`.
