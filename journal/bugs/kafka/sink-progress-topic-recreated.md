# A busy Kafka sink did not notice a new progress topic

**Symptom.** An independent model tester of the Kafka sink created the progress topic again under a running sink, and later froze its worker within a commit. Consumers got 51,002 records for 50,000 rows.

**Cause.** A commit checked only the target's id. It wrote the progress into the new topic, which lacked the connection's claim record, so the successor fenced nobody.

**Fix.** A transaction checks the ids of both topics at its start, and again between the acknowledgement of its progress and its commit. The next claim finds no progress, and the sink stops.

**Cost.** Counted in [the check for lost records](sink-target-loses-records.md).

**Test.** `KafkaSinkFaultTest.commitsNothingAfterItsProgressTopicWasCreatedAgain`
