# Moved rows and second file jobs put keys into two shards

**Found by** three independent model testers.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| Rows were divided among three shards with `width_bucket`, and 15 of 20,000 keys had two partial sums | `--rows-moved` checked nothing, and the boundaries are rounded down | `sink add` looks in each shard for a `_vnode` of another, and prints the condition | `SinkSuccessionIT.refusesToSpreadAKeyedTableOverOtherShards` |
| A second job with as many files has a key in a file of another index (by reading) | Equal counts passed as an equal layout, which holds only under a partitioner | The guard refuses several splits of any source but Kafka, unless `--rows-moved` states that the keys stay | `ReplayGuardTest.refusesASecondJobThatSendsKeysToOtherShards` |
| A second job shared a table of one shard with an earlier job of other splits, and then sharded it by `_vnode`: 5,557 rows for 4,000 keys | A row has the vnode of the job that last wrote it, and the guard took the table as accepted before | A replacement that first needs fixed shards compares the jobs' vnodes and splits | `ReplayGuardTest.shardsATableOnlyIfAnEarlierJobHasGivenItsKeysTheSameVnodes` |

The second is a statement, like `partitioned_by_key`. A check would have the command line read every input file, or make each commit
depend on all other shards. Neither was built. The first needs the column `_vnode`, and does not notice rows that were not copied.

**Cost.** One scan of each shard for a new layout. `--rows-moved` is refused where the command cannot read the shards, unless `--allow-replay` is passed.

Each test named here fails without its fix.
