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

## A shard failed just before or after the command

**Found by** a model's review of that fix, as a suspicion. An independent model tester then doubled 440 rows on real processes, with the command 1 s after the only worker had stopped.

**Cause.** A worker that has stopped within the session timeout still counts as connected, and a shard can also fail after the command. The flags then stayed armed until it returned. No check at the time of the command can exclude that.

**Fix.** The leader withdraws the flags from a shard of a sharded sink that has neither stopped nor followed the rewind, once its tasks are silent or cannot connect, no worker is left, the sink is paused, or the leader has changed. A shard that has stopped keeps them.

**Rejected.** A second `RewindSink` without flags, which needs no feature level. It would let every shard rewind again, and use up the number of an operator's concurrent command. It was not built.

**Cost.** One more command, so it needs feature level 0.5. It restarts the sink's tasks, and a shard that needed the flags stops and needs the command again. A restore between the command and the shard's next claim, without a failure that the leader sees, is still covered by the flags: it looks like a restore just before the command.

**Tests.** `SinkAdministrationTest.withdrawsTheFlagsOfARewind*` and `keepsTheFlagsOfARewind*`. `withdrawsTheFlagsOfARewindBeforeTheFinalization` is an expected failure.

Seven of 20,000 ordinary seeds, such as 95002904, then failed `SinksStopOnlyForALoss` at that second stop. The check knew flags that a rewind withholds, but not withdrawn ones. It now accepts another stop only for the vnodes that had not followed the rewind in the shards that the command names.

## A shard that drops packets (open)

**Found by** an independent model tester of the withdrawal. It came only at the connect timeout, 7.5 s after the command. A shard that returned after 5 s without its progress got 352 rows twice.

**Failed attempt.** I gave the flags of a sharded sink only to shards that have stopped. That closed this window, and the one below level 0.5. But five tests failed, in which a running sink's shard follows a trusted rewind with one command, as 0.4.0 documents. A return to a former primary records no stop, so by reading it would have had no way on. The change was not kept.

**Why no withdrawal closes it.** One shard is restored just before the command, and needs 5 s to answer. Another is cut off, and restored during those 5 s. The leader gets the same reports and the same claim. The flags were meant for the first, and not for the second.

**Expected failure.** `SinkAdministrationTest.appliesTheFlagsOfARewindToNoShardThatIsRestoredBeforeItsConnectTimeout`.
