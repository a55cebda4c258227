# Two jobs with overlapping shards started on empty tables

**Problem.** Keyed sinks with the shards `[x, y]` and `[x, z]` both ran if `x` was empty at their start, so a key could end in `y` and in `z`. The Valkey sink compared no shard lists at all, even if `x` had keys.

**Rejected.**
- Comparing the shard index and count in the record on `x`: they are equal in both sinks.
- Counting every record on `x`, with or without rows: a sink with the same list that has not claimed `y` yet looks the same, and both sinks can commit to `y` and `z` before either claims `x`.
- Waiting until all of a sink's shards are claimed: each first claim would fail and back off, and one stopped shard would block the others.

**Fix.** `ShardListCheck`, for the SQL and Valkey sinks. Before its first progress in a shard, a sink registers in all of its shards, marks these registrations as complete, and reads those of other sinks. A sink that is complete in one shard and absent from another has another list. The sink also reads before it registers, so a late sink that stops does not stop the earlier one.

It also removed a false stop: a second SQL sink with the same list stopped if the first had rows in one shard and had not claimed another.

**Cost.** A shard's first claim opens four short connections to each shard. A new sharded Valkey sink now waits until it has reached each server once, and a PostgreSQL sink waits for a missing database. Two conflicting sinks that register at the same moment can both stop.

**Tests.** `SqliteShardOwnershipTest`, and the Valkey sink's `OwnershipTest.comparesShardListsBeforeAndAfterTheCommonShardHasKeys`.
