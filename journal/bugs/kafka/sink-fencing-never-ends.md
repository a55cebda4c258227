# A Kafka sink never resumed after a long outage

**Symptom.** An independent model tester of the Kafka sink stopped a partition for 7 minutes, and in another run rescaled from 32 connections. No commit followed.

**Cause.** One `fenceProducers` call backs off between its ids, up to 1 s each. Each failed claim added an id, and only a complete claim deleted any.

**Fix.** Each id has a call of its own, and they run together. A claim checks the partitions and the registry before it adds its record, and deletes the superseded records as soon as their producers are fenced.

**Not chosen.** `retry.backoff.max.ms: 1` would flood the brokers in an outage.

**Cost.** One more transaction in most claims. Not measured.

**Test.** `KafkaSinkFaultTest.fencesAndDeletesTheRecordsOfManyFailedClaims`
