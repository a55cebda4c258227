# An outage emptied the sample of a Debezium snapshot's columns

**Found by** a model's review of the code.

**Symptom.** The schema registry was down at a partition's first event. Once it was back, an event without a generated column was saved with a null, instead of stopping the partition.

**Cause.** `SnapshotSample` returned what it had read at any failure, or after 5 s, and the reader took that as the result.

**Fix.** The sample has no time limit, and fails at an outage. The partition then shows the cause, and repeats the sample each second. A batch that the source rejects only ends its partition's part, because it may precede the job's start and would hold the job for ever.

**Cost.** A partition's first event waits while another partition has no leader. Later events do not.

**Test.** `LateKeyMoveTest.firstEventWaitsForASampleThatARegistryOutageHasInterrupted`.
