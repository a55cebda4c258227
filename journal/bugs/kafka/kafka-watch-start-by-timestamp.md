# The watch after a partitioner mismatch guessed where key order began

**Found by** an independent model tester of the fix in `kafka-watch-lookback.md`.

**Symptom.** After a restart within a partition's first keys, the watch missed older keys that moved there. After `sink add --from latest`, it stopped at moves from before that sink, if later records had older timestamps or a partition was empty.

**Cause.** Nothing stored where the job had gained key order. The watch took the timestamp at which its partition had begun to match, which can lie on either side of that point.

**Fix.** A change of sinks that adds key order stores the job's offsets as `baseline.key_order_offsets`, in the command that commits at those offsets. The watch starts no earlier, and has no bound by timestamp. An accepted loss lowers the offsets to the log's ends, and a recreated topic discards them.

**Still open.** The coordinator omits the option if the sink may get saved rows, because their keys must be watched, or if the same update replaces the source. It keeps no offsets of earlier epochs, so the watch then looks back over its whole range, and can stop at a move from before the sink's first row. The same holds for a sink that an earlier release has added, and for key order that `tombstones: delete` adds. `partitions` and `accept_loss` continue without a lost row. Offsets for each retained epoch would end this; that was not attempted. A second keyed sink that starts before the first does not lower the offsets, so its earlier rows lie outside the watch.

**Cost.** A request field, a method of `Source` with a default, and one stored option. The stop above replaces a bound that passed it if the timestamps rose.

**Test.** `PartitionerChangeTest.watchCoversAnOlderKeyIfThePartitionWasLearnedAfterARestart` and `passesAMismatchAlthoughKeysHaveMovedBeforeASinkNeededKeyOrder`, which replace expected failures; `JobChangesTest.storesSourceOptionsOnlyIfTheSinkGetsNoSavedRow`; `KafkaTopicChangesIT.lateKeyedSinkPassesAMismatchAlthoughKeysHaveMovedBeforeItsStart`. The expected failure is `PartitionerChangeTest.passesAMismatchIfKeysHaveMovedBeforeTheBacklogOfALateSink`.
