# Members of two releases could apply two commands differently

**Found by** a model's [audit of the state machine](../../decisions/state-machine-audit-0.5.0.md), by reading. Neither was seen on a cluster.

**Symptom.** Below feature level 0.5, a member of this release recorded a stop for a claim that 0.4.0 accepts, and released a blob twice for a malformed checkpoint.

**Cause.** Two shared methods had changed, and one caller of each kept no check of the level or of duplicates.

**Fix.** Both commands have the effect that they have in 0.4.0. The leader still stops that sink, without replicating the claim. There is no cost.

**Tests.** `UnfinalizedIssuesTest.appliesAClaimWithoutASequenceSumAsRelease04Does` and `CheckpointOwnershipTest.releasesARepeatedOutputOnceIfItsCheckpointNamesACutTwice`.
