# The Kafka sink's fencing and progress

The last caller of `initTransactions` wins, so with a shared transactional id a stale sink task fences its successor. Ids of vnode ranges also change at a rescale. Only the chosen options were built, and none was timed.

| Option | Result |
|---|---|
| One id for each vnode | A producer and a transaction for each vnode |
| One id for each range | A stale task disturbs the owner. After an omitted marker, the successor's commit also commits aborted rows. |
| A new id for each connection, recorded in a claim record | Chosen. The order of one partition decides who fences whom. |
| Progress in consumer group offsets | They expire, and are keyed by partition, not by vnode. |
| Progress in a compacted topic | Chosen. It is keyed by the target's topic id. |

**A wrong guess.** The first version trusted `commitTransaction`. With one replica and a broker down for 30 s, a job finished with 240,000 committed rows, of which `read_committed` saw 78,578: Kafka had omitted markers (KAFKA-20734). The sink now waits for its markers after each commit, and for those of fenced producers at a claim. At first it only stopped, because the admin API can only abort; it now [writes the marker](../bugs/kafka/sink-omitted-marker-stops.md).
