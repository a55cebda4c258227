# An omitted marker stopped a Kafka sink for good

**Symptom.** A known issue of 0.4.0, which a model's audit of the tests raised again: after one outage of a partition, the user needed a new topic.

**Cause.** Kafka 4.4.0 writes no marker to a partition without a leader (KAFKA-20734). The sink could only stop, because the admin client can only abort, and fencing erases the transaction's result at its coordinator.

**Fix.** The next claim writes the marker with a `WriteTxnMarkers` request, which is atomic and can be repeated. A transaction's last records in the progress topic name its partitions and offsets. The claim reads the producer's marker in one of them, and repeats that result. A transaction without those records, or without any marker, is visible nowhere and is aborted.

| Option | Verdict |
|---|---|
| Take the result from `describeTransactions` before the fencing | A crash or a second claim between the two loses it. |
| Add the partition to a new transaction of the same id, and commit that | It needs no cluster permission. But a crash between the two requests aborts committed records. |
| Write the marker | Chosen. Without `Alter` on the cluster, the sink stops until it is granted. |

**Cost.** One more reading of the progress topic for a repair. A commit now asks for its transaction's state in each poll for markers. Not measured.

**Test.** `OmittedMarkerTest.sinkWritesTheOmittedMarkerOfItsPredecessor` has a real omission, and `KafkaSinkFaultTest.writesAMissingMarkerWithTheResultOfTheOtherPartitions` each result.
