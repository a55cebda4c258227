# A commit from a clock that was ahead stopped the Iceberg sink

**Found by** the fault test, seed 9204; see `../../decisions/fault-testing.md`.

**Cause.** Iceberg dates metadata by the system clock, and refuses a date over a minute before the last one.

**Fix.** With a JDBC catalog, a commit repeats the last date while that is over 30 s ahead. That covers snapshots, properties and added columns. Lowering the earlier dates was rejected, because the wrong clock may be the worker's own.

**Not fixable.** A REST catalog builds and checks the metadata with its own clock, and no request sets that date. Iceberg's handlers refuse a snapshot from a writer that is ahead, so there it takes a clock of the catalog that has gone back. The sink also refused by itself when only its worker's clock was behind. It now changes a property to learn whether the catalog accepts commits, which leaves no manifest behind if it does not.

The fault test again lets a worker's clock jump 30 days ahead.

**Cost.** Until real time catches up, snapshots carry the future date, which misleads time travel and delays their expiry.

**Tests.** `RestCatalogTest.commitsWhileTheWorkersClockIsAnHourBehindTheCatalogs`, `TableHistoryTest.commitsAfterAWriterWhoseClockIsAnHourAhead`. The expected failure is in `RestCatalogTest.namesTheClockIfTheLastCommitLiesInTheFuture`.
