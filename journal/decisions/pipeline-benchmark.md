# The pipeline benchmark, its peers and the full-size scripts

The cost of a row from Kafka to a feature table was known only as a sum of separate runs, and the full-size scripts had no Kafka input. The commands are in [the benchmark](../../docs/bench.md#the-whole-pipeline), [the peers](../../docs/bench-peers.md) and [performance at scale](../../docs/performance-at-scale.md).

## Where the broker comes from

| Option | Result |
|---|---|
| Require `--bootstrap-servers` | Not built: the command would not work by itself. |
| Put the broker on the product's class path | Not built: every node would have Scala and the broker's libraries. |
| Ship it in `lib/kafka-broker` | Chosen. It adds 21 MB to the archive. |

The tests already had code that starts Kafka and PostgreSQL, so it moved to the module `local-servers`. Its package is still `io.epochlog.testing`.

## Checking one shard without generating all rows

A sharded sink needs Kafka's own partitioner. With arbitrary tokens, each of 80 shards would have to generate all 6 billion rows to find its own. So the generator has one vnode for each partition, and the last four digits of each token are changed until murmur2 gives that partition. A record's offset is then its sequence, which also gives its scheduled time.

The checker adjusts a token once for each card. One partition's 15M rows took 16 s, or 3.6 s for the filtered tenth. A change of one cent in PostgreSQL and of one count in Valkey each failed the check.

## What went wrong

- On a busy machine, the first runs at 200,000 JSON rows a second missed the gate with correct rows. A row costs the producer about 6 microseconds, and its two threads fell up to 5 s behind. The benchmark now warns of that, and has a thread for each 50,000 rows a second.
- The Fluss client contains SLF4J 1.7. First on the class path, it silenced the broker, whose log line the launcher waits for.
- With 30 s of Kafka retention, the topic's first records expired before a slow submission had started the job.
- Flink 1.20 was not needed: `flink-connector-jdbc` 4.0.0 works on the project's Flink 2.3.

## Open: requests to the brokers

With 3 brokers, 3 workers and 50,000 Avro rows a second, one worker sent 1,150 TCP data segments a second to the brokers, and each broker used 0.35 core. The suspect is the confirmation of the partition count after each fetch. It was not traced.

## First figures

All ran alternately on 8 reserved cores of a 32-core machine whose load average was 60 to 180. Every row was verified.

| Thousand rows per core-second, three rounds of 12M rows | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Tuned Fluss, plaintext | 294 to 322 | 266 to 303 | 308 to 320 |
| `LogWriter`, TLS | 472 to 574 | 481 to 539 | 562 to 604 |

The medians differ by 1.7 to 1.9 times, against a target of 3. Both systems were still getting faster from round to round.

Kafka JSON to the features ran twice at 125,000 rows a second, with 1M cards, 25 s of warm-up and 15 s measured. That is too short for the JIT compiler to settle.

| | ns per row, without and with PostgreSQL | Freshness p99, ms |
|---|---|---|
| The query, with whole events in the log | 13,991 and 20,148; 15,767 and 22,690 | 1,526; 1,396 |
| Release 0.3.0 with `increment`, four columns in the log | 11,656 and 18,522; 10,752 and 17,452 | 1,464; 1,665 |
| Flink SQL | 10,329 and 17,023; 11,502 and 19,705 | 1,490; 1,503 |

Two earlier rounds at 200,000 rows a second overloaded those cores. The query missed the gate in both, the release in one, and Flink's freshness p99 was 4.4 and 7.7 s.
