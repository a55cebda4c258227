# A waiting partition stopped healthy ones

**Found by** an independent model tester of the Kafka source and an independent model tester of the connectors.

**Symptom.** While one partition waited for the schema registry or for its dead letters, another that shared its fetcher delivered 0 of 100 rows in 45 s, with no error.

**Cause.** The waiting partition kept its queue, which filled the shared buffer.

**Fix.** It closes the queue, and opens it again after 1 s, once it has capacity for letters.

**Cost.** During a registry outage each waiting partition repeats one fetch each second.

**Test.** `MissingRecordsTest.partitionThatWaitsForTheRegistryDelaysNoOther` and `partitionThatWaitsForItsDeadLettersDelaysNoOther`.
