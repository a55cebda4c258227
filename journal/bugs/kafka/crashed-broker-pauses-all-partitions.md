# A crashed broker pauses all partitions of a job that needs key order

**Found by** a model's audit of the documented limits. The pause lasts until Kafka fences the broker, by default 9 s.

**Cause.** A record may be saved only if no broker has told a producer of a partition increase. A broker can learn of one first, tell a producer, and crash. The live brokers then give the same answers as after a crash without an increase, until they have read the fencing, which follows the increase in Kafka's metadata log.

| Option | Verdict |
|---|---|
| Give up on a silent broker | Release 0.3.0 did that after 1 s, and could save moved keys in the wrong order. |
| Count a refused connection as an answer | It shows that the broker is down, and not what it has said. |
| Ask the controller | A broker forwards no request for a partition count that a reader's permissions allow. |
| Save the records with a mark | An increase would then find saved records on both of its sides, and no barrier can precede a saved row. |

These were judged by reasoning, and none was built.

**Test.** The expected failure `MetadataCheckTest.releasesRecordsWithinFourSecondsOfABrokersCrash`.
