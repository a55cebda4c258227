# No claim wrote the omitted marker of a removed or long paused Kafka sink

**Found by** an independent model tester, by reading. Tests on a real broker confirmed that the partition's later records stayed hidden after the removal, and that a removed sink could still commit. The forgotten id below was found by reading that fix.

**Cause.** Only a claim repaired markers, and a removed sink has none. A claim also found open transactions by the present producer id of a transactional id, which changes once Kafka has forgotten that id.

**Fix.** The sink implements `fenceReaders`, which fences the removed sink's ids and writes its markers. A fencing also takes the producer id from the batch of the connection's last progress record.

| Not chosen | Reason |
|---|---|
| Refusing `--discard-undelivered` unless the fence succeeds, as for SQL | That option is mostly used when Kafka is gone. The command warns, and names `sink fence`. |
| A repair during a pause | An operator pauses a sink so that nothing writes its target, as for a restore. `sink pause` promises that the target is closed, and no promise bounds the delivery of a paused sink. The records stay in the open transaction, and the first claim after the pause ends it, also once Kafka has forgotten the id. |

**Cost.** The removal of an unfinished sink waits for the sink's `timeout` if Kafka is unreachable. A claim makes one more fetch for each vnode range that it takes over. Not measured.

**Test.** `KafkaSinkFaultTest.refusesTheCommitOfARemovedSink`, `writesAMissingMarkerWithTheResultOfTheOtherPartitions`, `stopsAtALossWhoseEvidenceHasExpired`
