# Dead letters, lag and several topics

The options here were judged by counterexamples, not by measurement.

## Dead letters

1,999 bad records needed 1,999 files on every worker. Each record should become either a row or one dead letter, through any crash.

| Option | Verdict |
|---|---|
| Produce the letter before passing the record | Doubles letters at each recovery. |
| The same in a transaction, with a committed offset as a high-water mark | My first design, and wrong. `job update` rolls back to the last checkpoint *and* changes what is valid, and users update a job exactly while bad records flow. A record below the mark that was valid at first and is rejected in the replay is lost; the reverse ends in both places. |
| Letters as rows of the log | Exact, but every sink and the block format would have to know a second schema. |
| The checkpoint decides, and the letter is written afterwards | Chosen. The split's offset carries the pending offsets as ranges. One worker fetches those records again and writes them in one transaction with the mark, which is now safe because the decision is final. |

It costs a second fetch from the first to the last pending offset, and a letter has no content if Kafka deletes the record within those seconds.

Kafka's admin client silently omits a partition whose offset is unstable (`ListConsumerGroupOffsetsHandler`), which would read as "nothing published". The publisher asks through a consumer, which retries.

`job skip` stores ranges in the source's options, so it is an ordinary job change. The correction files stay, because the release documents them and only they can replace a value.

## Lag

Fetch responses carry the high watermark for free, but a job that is paused or at its cap does not fetch, and that is when retention overtakes it. So one worker asks the coordinator for the checkpointed offsets and measures all splits. Writer polls and barriers carry nothing new.

A time-to-loss from the speed of the log's start was rejected: segments go in steps, and a young topic has lost none yet. The used fraction of `retention.ms` and `retention.bytes` needs no history, and one threshold suits every topic.

## Several topics

`TopicSet` gives each topic a view of the options in which it is the only one, so the checks for growth, compaction and loss did not change, and the first topic keeps the stored form of the release. The price is threads and connections for each topic, hence the limit of 100.
