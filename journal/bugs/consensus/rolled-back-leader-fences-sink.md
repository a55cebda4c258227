# A rolled-back leader fenced a sink against the current metadata

**Found by** the simulator, `rollback` seed 2. After the current metadata was restored, both sinks retried for good with `a later generation has claimed`.

**Cause.** The only blob node that the rolled-back leader reached had been down throughout the lost checkpoints. One node sufficed to start a sink's generation 2, which claimed the target. The current metadata was still at generation 1.

**Fix.** A leader starts sink tasks once three nodes have reported, as for checkpoints, or once fewer than three have not, because a lost checkpoint has three replicas. A cluster of three blob nodes therefore needs one, as before.

**Rejected.** Starting another generation whenever a claim is fenced would let two clusters from one backup take a target from each other.

**Cost.** After a change of leader, sink tasks do not move, and no retained row is released, while three or more blob nodes are down and fewer than three are up.

**Test.** `MetadataLossTest.startsNoSinkGenerationWhileThreeUncheckedNodesMayKnowOfALoss`, and that seed.
