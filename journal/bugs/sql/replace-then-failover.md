# A failover soon after `sink add --replace` lost rows

**Found by** two independent model testers, of the SQL sinks and of the operator's tools.

**Symptom.** A standby about 20 s behind was promoted after the runbook's replacement. The table had 31,451 of
40,000 rows, and `job wait` exited with 0.

**Cause.** Progress and retained rows belonged to the sink's id. The successor started at the head with neither,
and took its missing progress on the standby for a first start.

**Fix.** In the same tables, the successor takes over its predecessor's starting sequences, claims, timeline and
retained rows. Where the store has no progress of the successor, the connector reads the predecessor's
(`FormerSinks`). A failover or a restore then rewinds across the replacement, for the whole retention and with no
wait. Any other replacement [waits like a removal](../retention/removal-then-failover.md).

Waiting for 60 s in every case was considered first. It pauses the job for a minute, and still loses rows with a
longer retention. Stopping the successor on a standby without its first claim would stop it after most failovers
that follow a replacement, although no row is lost.

An independent model tester of the fix found two faults in it.

- A successor that had lost its own progress table fell back on the predecessor's, and a rewind gave 3,000 rows for 2,000.
  The successor now marks its predecessors' rows as superseded before its first commit, and those never stand in for missing progress.
- `pg_restore --clean` of a dump from before the replacement leaves the new progress table, so the sink stops, and the
  advice named a backup that does not exist. The error and the runbook now say to drop that table. Doing so automatically
  was rejected, because a restore of only the old progress table looks the same to the connector.

**Cost.** A claim of a successor reads each predecessor's progress table. The successor's `committed_rows` includes
its predecessor's. A worker of the previous release does not inherit, so a replacement needs upgraded workers.

**Tests.** `SinkRemovalTest.rewindsASuccessor*`, `SqlSuccessionContract`, and
`SinkSuccessionIT.restoresTheRowsOfAReplacedSinkAfterAFailover`.
