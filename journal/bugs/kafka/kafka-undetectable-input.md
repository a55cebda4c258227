# Kafka input whose order or outcome the source cannot know

**Found by** models that reviewed the handling of partition growth, and by the fault test with power losses (`../../decisions/fault-testing.md`, finding J). This entry covers the cases that `docs/guarantees.md` listed as undetected.

## Fixed

| Case | Cause | Fix | Cost | Test |
|---|---|---|---|---|
| A key is in two partitions only after 20 million records | The check ended early if a standard partitioner explained the first records | It reads every record | A submission reads the whole history, unless `check_history` is `false` | `TopicChangesTest.historyCheckReadsAllRecordsUnderAStandardPartitioner` |
| A sharded sink reads a topic that grew twice | One former count had to explain all records | Each record may fit any lower count | None measured | `KeyOrderTest.refusesAShardedSinkForATopicThatGrewTwice` |

## Open

Each has an expected failure.

**A broker loses an abort marker.** The producer's next commit marker then ends both transactions, and the broker lists neither as aborted. A committed transaction yields the same fetch response: a transactional batch below the last stable offset, with no entry among the aborted transactions. So no rule on that response rejects one and accepts the other. Under the transaction protocol that raises the producer's epoch for each transaction, a later batch would show the missing marker, but only after the rows are saved, and not for older producers; that was not built. Test: `BatchDecoderTest.expectedFailureBrokerHasLostAnAbortMarker`, on a constructed response.

**Timestamps misorder a key that moved between two old partitions.** Kafka keeps no order between partitions, and does not record the offsets of a growth. Under an unknown partitioner, "version 1 in partition 0 from a fast clock, then version 2 in partition 1" and "version 2 in partition 1, then version 1 in partition 0, from right clocks" leave the same records. Refusing both would refuse every growth that moves a key between old partitions. For the three standard partitioners, see `kafka-skewed-timestamps.md`. Test: `KeyOrderTest.expectedFailureProducersTimestampsMisorderAKey`.

**A sharded sink reads a topic that grew under a custom partitioner, before any key had moved.** At the submission its records equal those of a topic that never grew and has an unused partition. The move can only be seen later, when the key's first row is in another shard; `kafka-partitioner-change.md` has the part that is fixed, and the failed attempt at the rest. Test: `KeyOrderTest.expectedFailureKeyMovesForAShardedSinkUnderACustomPartitioner`.

**A producer moves a key after the submission or the `job update`.** See `kafka-late-producer.md`.

**No broker that answers knows of a growth.** If the brokers that know are unreachable, the source gets the same answers as in a cluster that has lost those brokers and has not grown. Waiting for them would stop ingest whenever any broker is down. With more than six brokers, asking all in place of five would narrow the case, at one request to each for every response; that was not built. A test with a broker that was cut off from its controller showed the case, but was not deterministic and was removed. On a slow machine that broker learned of the growth after its metadata fetch timed out, and once the test's producer hung for 300 s, for a reason that was not found. `MetadataCheckTest.expectedFailureOnlyASilentBrokerKnowsOfAGrowth` now shows it with a fake leader and a broker that never answers. The reader receives the same bytes whether that broker knows of a growth or is dead, so a rule that holds the records in one case holds them in the other, for as long as the leader lists that broker.
