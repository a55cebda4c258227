# A job's next Valkey sink could list moved shards in another order

**Symptom.** An independent model tester of the Valkey sink moved two shards to new addresses, and listed them in reverse in a replacement. All 500 keys ended in both shards.

**Cause.** The command compares addresses, and the claim skipped the records of the job's ended sinks.

**Fix.** Before its first record, a sink compares its shard index and count with the newest earlier sink of its job that each server has recorded. With new addresses it reads every server, because an added empty one shows nothing by itself. `--rows-moved` skips the check.

**Cost.** A successor with new addresses waits until it has reached each server once.

**Test.** `SuccessionTest.stopsEveryShardOfASuccessorWithOtherShardsAtNewAddresses`
