# The Flink SQL connector and the Flink source

Most Flink jobs are SQL, which had no connector, and no Flink job could read the log.

## Retractions

A grouped sink counts an `UPDATE_AFTER` twice if its `UPDATE_BEFORE` is missing. The options:

1. Request `UPDATE_BEFORE` only while the job has such a sink. Then the log must record which epochs lack it, and `sink add` must be refused until the Flink job is planned again.
2. Check each `UPDATE_AFTER` at run time. That stops correct jobs, because `HAVING` passes a row's first match as a lone `UPDATE_AFTER`.
3. Always request it. But Flink's upsert materializer, which repairs the order of a key's changes after a join, emits none. As far as we know, Flink 1.20 adds it whatever the sink requests, and newer releases leave it out for such a sink. We did not run this option.
4. Without a primary key, always request it. With one, request an upsert stream, and generate the retractions from keyed state.

We took the fourth, and [replaced it in 0.5.0](flink-sql-retractions.md). It needs no protocol change and no refusal. It costs one row of Flink state for each key, and two log rows for each update, also if the job has only `upsert` sinks.

The sink must know whether a query has updates, since inserts of one key have to stay inserts. The first version used the last call of `getChangelogMode`. Flink 2.3's `DuplicateChangesInferRule` calls it again with all kinds, so about 74,900 inserts were saved as 146,731 rows. The tests had no repeated key; a second tester found it. Batch jobs and stored plans never call that method. Now any insert-only call decides, the writer fails at any other row, and a stored plan must state it.

## The source's state

`LogReader` has positions only between epochs. To emit a whole epoch in one call would block Flink's checkpoints for a large epoch, or during an outage. So the state also has the next sequence of each vnode, and a restore skips the rows below it.

A fixed number of splits would need a reader for each, and would limit a rescale. Instead each subtask has one reader, whose vnodes follow from its index. Flink's source API has no union state, so the enumerator collects the restored entries and sends all of them to each subtask.

## A job that is cancelled in its first checkpoint

Its next submission has no state, and so starts another chain, which `checkChain` refused. It is now accepted if the sink has found no `_metadata` file at any prepared location. Without a checkpoint directory there is no location, and the first job may be restarting from its job manager's memory, so that case stays refused.

## Cost

`benchmarks/run-flink MODE --warm-up 12 --duration 10` ran alternately on 8 reserved cores, while the machine's load average was near 100. Every run committed all its rows. The variation between runs exceeds the difference between the modes.

| Mode | Million rows/s | Thousand rows per core-second, with the store |
|---|---|---|
| `shuffled` | 3.10, 2.45, 3.26 | 636, 538, 648 |
| `sql` | 2.29, 3.22, 4.06 | 546, 649, 876 |

SQL has no counterpart of `withPartitionedInput()`. Updating queries, string columns and the source were not timed.
