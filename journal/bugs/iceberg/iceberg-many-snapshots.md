# A table's snapshots exhausted the worker's heap

**Found by** a model's review of the memory budget. With a parallelism of 16 on one worker with 1 GiB, `f5ba216e` delivered at 60,000 snapshots and exited at 100,000, which 12 days of commits reach.

**Cause.** Every lane parsed and kept the whole metadata file, for every range.

**Fix.** Only the lane of vnode 0 needs snapshots. The others read a JDBC catalog's metadata through `SnapshotFilterFileIo`, which skips them while streaming and cannot write a metadata file, and ask a REST catalog for referenced snapshots only. One that must change the table loads it whole, one lane of a sink at a time. That includes the committing lane's first load: without it, an independent model tester ended the worker by `job add-column` at 125,000 snapshots.

That worker then delivered at 150,000 snapshots and exited at 200,000. So the committer stops at one snapshot for each 8 KiB of heap, names the cause, and resumes after an expiry.

That limit is for the sum of a worker's tables, and stops those above an equal share. A count lasts two minutes, because a stopped sink keeps reconnecting.

That check came after the load, so large tables that moved to one worker could still end it. A connection now counts the snapshots while it streams the metadata file, and stops before it loads them. That costs one more catalog client and read of the file for each committing connection. It was found by reading, and not shown on a worker.

An independent model tester read that this check also refused an idle sink whose table had just reached the limit, so that it could not finish. The check before the load now allows an eighth more, which is below the 150,000 that delivered (`WriterMemoryTest.loadsATableThatTheSinkHasFilledToTheLimit`).

**Open.** Iceberg's commit builds the whole list in memory, and the sink may not expire what readers need. That heap is outside the lane's limit. A REST catalog's table whose metadata file the worker cannot read is loaded without the count.

**Rejected,** by reasoning: hiding old snapshots from Iceberg, and copying them into each new metadata file. It cannot help a REST catalog or a shared table, and each commit would still write the whole list, which is about 80 MB at the present limit.

**Cost.** A sink stops at 131,072 snapshots with the default heap. Not timed.

**Tests.** `WriterMemoryTest.refusesATableWithTooManySnapshotsBeforeItLoadsThem`; the expected failures in `WriterMemoryTest`, of the heap and of the stop; `RestCatalogTest.loadsTheSnapshotsInOneLaneAtATimeAfterANewColumn`; `TableHistoryTest.countsTheSnapshotsOfAllSinksOfAWorker`; `TableHistoryTest.addsNoSnapshotBeyondWhatTheHeapHoldsUntilSomeExpire`; `StagedFilesTest.keepsTheSnapshotsWhenAStagingLaneAddsAColumn`.
