# A slow Kafka broker delays only its own partitions

## Problem

A job that needs key order must not put an order barrier between a saved record and an older, unread one of the same key. Release 0.5.0 ensured that by saving nothing after a partition increase: each response waited until every broker had confirmed the count. One frozen broker of six therefore stopped all 400 partitions, and the confirmations were most of the requests.

The check of each record is no substitute. One producer writes a key to an added partition, which the job does not read yet. Another, with stale metadata, then writes it to its old one. Both records pass, and after the update the older overwrites the newer.

## Options

Both save records without a confirmation, record where the confirmed ones end, and let `job update` compare the keys in between with those of the unread records.

| | One coordinator for each job | **A field in each partition's offset** (chosen) |
|---|---|---|
| Requests to a broker | One or two a round | One or two for each consumer in 5 s, in a steady stream |
| Replication | A new command, with fencing | The checkpoint that saves the rows |
| Stop the producers, catch up, add partitions, update | The confirmation follows the checkpoint. An increase before it makes ordinary moved keys look unordered. | A stream that is new or has paused still waits for its confirmation |
| Increase from 4 to 6 under the sink's check | A worker saves moved keys before the barrier until it hears of the increase, so the sink stops | The first records after the pause wait, and find the increase |

The coordinator was the plan, and was not built or timed; the last two rows are reasoning. They decided, because that procedure is the documented one. With 1,000 workers, the chosen design sends a broker 200 to 800 confirmations a second, beside thousands of fetches. Each worker of an unsharded keyed job still reads the end offsets of all partitions, now every 5 s.

Waiting is no longer needed for safety, so it can be bounded: without limit for the response's own broker, and 0.5 s for the others, once. After 5 s without a pause nothing waits.

**Two cases still wait for every broker.** At feature level 0.5, an earlier command line may do the update. And a sink with a version column has no check of key order, yet a delete without a version needs it; a key that moves among the unconfirmed records would pass unnoticed.

**Earlier command lines** read the new offsets, but do not compare. The leader refuses their change of `partitions` at level 0.6. A new offset version would have been simpler and a quarter of the size, but would have broken all their commands that read offsets.

## Found on the way

- A frozen broker keeps its connections open, so a fetch from it ended only at `request.timeout.ms`. Asking the client for new metadata did not help: with one request in flight to every broker, it chose the frozen one. `SilentBrokerCheck` asks the others itself.
- Above 32 partitions, the list of brokers and the count are separate requests. A count that was confirmed before a silent broker left the list proved nothing about what that broker knew. It is now asked again.

## Sharded sinks

All known partitioners take a hash modulo the count. At a multiple of the count, a key moves only to a split with the same vnode range, and without vnode offsets it keeps its vnode. The plan was an order barrier, which the state machine refuses for sharded sinks. None is needed: both splits have one reader, which finishes the former partition's records first.

With running producers, a key nearly always has unread records under both counts. Kafka does not record their order, and the source cannot tell whether the sinks only add, so the operator accepts that with `accept_order`. A job with vnode offsets is still refused.

## Measurements

See [the fetch schedule](kafka-fetch-schedule.md) for the cost. `SlowBrokerTest` freezes a real broker that Kafka does not fence, and the other broker's partition goes on. The latency of the healthy partitions during a freeze has not been timed.
