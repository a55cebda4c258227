# The fixes of 0.4.0 get a release and a feature level of their own

Level 0.4 is released, so its Raft entries must replay unchanged beside members of 0.4.0. A fix that changes a command's effect therefore needs level 0.5, and every other fix works without the finalization.

- **The raise applies only the steps of the levels that it passes.** The raise to 0.4 exempts an external log's earlier key mapping. Repeating that at 0.5 would have exempted checked logs. `ExternalLogUpgradeTest` has both cases.
- **A new cluster starts at its coordinators' highest common level.** With only "latest or oldest", one coordinator of 0.4.0 would have forced level 0.3.
- **The unchanged `ef07d24c` wrote the `version-4` files** of the cluster, a Flink savepoint and the Raft logs, before any format changed. The first attempt at the logs failed, because a test applies a later level on purpose; a recorded log now ends before such a command.

## Work that had not landed

Changes after `ef07d24c` had been refused by CI, and only their uncommitted diff remained, so there are no hashes.

| Part | Outcome |
|---|---|
| The [fix for passing CPU contention](../bugs/health/passing-contention-excludes-workers.md), four tests, and the [record of one-core failovers](../measurements/one-core-failover.md) with its benchmark option | Kept |
| Secret files, an example of the Flink source, and a shorter manual | Left out, because they fix no bug |
