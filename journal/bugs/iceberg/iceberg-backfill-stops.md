# The documented backfill stopped an Iceberg sink as a replay

**Found by** an independent model tester of the connectors, on real processes. The second case was found by reading the fix, and then shown on real processes.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| The live sink has committed | `job submit` accepted the backfill, whose sink then stopped. | The sink's check did not name the other job's sink, so that counted as having its job's whole input. | It names the sink, as the other checks do. |
| The live sink was idle until the backfill had committed | The live sink stopped. | It records its input with its first snapshot, and then compared its job's whole input. | A sink with start offsets passes a job of its cluster that reads nothing from those offsets on. |

No row was lost, and `sink adopt --allow-replay` continued either sink.

**Limits.** The table's record has no start offsets, so a backfill from another cluster still needs that option.

**Cost.** None in a commit.

**Test.** `WriterCheckTest.acceptsOnlyABackfillOfTheInputBeforeAnotherSinksStart`, `acceptsASinkWhoseFirstCommitFollowsThatOfItsBackfill`, `stopsASinkWithStartSplitsAtInputAfterThem`
