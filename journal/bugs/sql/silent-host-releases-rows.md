# The log released rows that only a former primary had

**Found by** an independent model tester of the guards; 0.4.0 had made it an assumption. A standby was cut from the worker and promoted. `job wait` succeeded, the warning ended after 60 s, and the promoted server kept 6,864 of 20,000 rows.

**Cause.** The suspicion of a failover ended after 60 s, whether or not the host had answered. `job wait` ignored it.

**Fix.** A connection reports an unreachable host for as long as that lasts, in PostgreSQL and in Iceberg's JDBC catalog. The leader keeps such confirmations as provisional, and never replicates them, so the rows count toward the job's disk share. `job wait` and `sink wait` fail at them, and a removal waits because they are unconfirmed. No Raft command has changed. A leader of 0.4.0 ignores the flag, and behaves as before.

A host that was last seen as the replaced primary counts for only 60 s, so that an ordinary failover needs no operator.

**The first fix was incomplete.** Short disks released the rows, so that a dead standby would not throttle the job; that traded saved rows for availability. `sink wait` ignored the flag. And a new leader showed no unreachable host until the first report. It now reports `host_check_pending` until then, unless a replicated confirmation follows the last commit.

**Valkey** has one address, but an open connection stayed with a writable former primary after its endpoint had moved. Each confirmation now compares the server's `run_id` with that of a new connection, and a failure of that connection counts as an unreachable host (`ServerFaultTest.confirmsNothingOnceTheUrlLeadsToAnotherServer`, `reportsAUrlThatRefusesNewConnections`). That costs each sink task one login at each confirmation.

**Rejected or failed.** Delivering nothing while a host is silent would turn each outage of a standby into one of the sink. Ending the first 60 s too at a shortage would release the minute before a long outage just when a lagging standby needs it.

**Cost.** With a dead host in the URL, the log fills the job's disk space and then backpressures it, and the Iceberg sink deletes no metadata file. Not measured.

**Test.** `UnreachableHostTest`, `SinkCommitTest.releasesNoRowOnTheEvidenceOfASuspectedFormerPrimary`, `JobWaitTest.failsWhileTheRowsMayBeOnAFormerPrimary`, `sinkWaitFailsWhileTheRowsMayBeOnAFormerPrimary` and `waitsUntilANewLeaderKnowsTheStateOfTheHosts`, `PostgresFailoverTest.suspectsAStoppedStandbyButNoStoppedFormerPrimary`, `WarehouseFailoverIT.failsJobWaitAndKeepsTheRowsWhileAStandbyIsUnreachable`. Two expected failures demanded that the former primary get no row; they now demand the report of the unreachable host.
