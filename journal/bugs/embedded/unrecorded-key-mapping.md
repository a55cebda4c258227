# A log of release 0.3.0 has no record of its key mapping (open)

**Found by** the developers, as a limit of [the recorded mappings](../../decisions/writer-key-mappings.md).

**Symptom.** Such a log accepts any mapping. A run that changes it puts a key in two shards, and a plug-in sink without `KeyOrderCheckingSink` can leave a key stale.

**Failed attempt.** I removed the exemption for every client that states a mapping. The plug-in's case was then refused. So was each upgraded application under a sharded sink that had kept its mapping: three tests of that ordinary upgrade failed, and its only way on was a new job with new tables. The change was not kept.

**Why no rule works.** One application keeps its own function from keys to vnodes, and another changes it. Both send the same checkpoints, which say that the mapping is unproven. The earlier vnodes are only in rows that the log has released, and a sink without position columns or a check does not have them either. The first must continue, and the second must stop.

**Expected failures.** `KeyMappingTest.shardedSinkRefusesANewRunThatCannotBeComparedWithAnEarlierClient` and `sinkWithoutACheckGetsNoUnprovenEpochInTheLogOfAnEarlierClient`.
