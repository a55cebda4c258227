# `--trust-target` and `--accept-gap` stayed armed for a shard that was down

**Found by** an independent model tester who followed the leads of other reports.

**Symptom.** The flag was given for shard 0 while shard 1 was down. Shard 1 was later restored wrongly, and resumed
with 22,738 of 25,150 rows and no error.

**Cause.** A rewind marked all shards, and its flags applied to whatever the next claim found, at any later time.

**Fix.** The leader limits the flags to the shards that have stopped the sink. If none has, they apply to the shards of
a running sink, which follow at once, or to the only shard of a paused one. They never apply to a shard whose
connections are failing. A later rewind withdraws an unused `--trust-target`, and each skipped gap is an event.

Limiting the flags to stopped shards in every case was rejected. The return to a former primary and a rewind
directly after a restore have no stop yet.

**Cost.** A shard that is left out stops with the same advice, and needs the command again.

**Tests.** `SinkAdministrationTest.appliesTheFlagsOfARewind*` and `withdrawsTheTrustAtALaterRewind`.

## A new leader took an unreported shard for reachable

**Found by** an independent model tester of that fix. After a restart of the coordinator and the worker, `--trust-target` applied to a shard that was down. It returned without its progress, and got 1,205 rows twice.

**Cause.** Only a reported failure withheld the flags, and reports are in the leader's memory.

**Fix.** Without a stop, a shard of a sharded sink gets the flags only if one of its tasks has reached it under this leader, and is not silent. The first version lacked the second condition, and another model tester doubled 605 rows after the only worker had stopped.

**Cost.** A command just after a restart may have to be repeated.

**Test.** `SinkAdministrationTest.appliesTheFlagsOfARewindToNoShardThatHasNotAnsweredThisLeader`.
