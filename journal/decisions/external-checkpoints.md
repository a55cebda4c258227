# External checkpoints and the Flink sink

## Problem

Flink decides which checkpoints exist, and tells a sink late, more than once, or never. A row must be saved exactly when its Flink checkpoint completes. The known failures of other sinks are the requirements: prepared transactions that expire, checkpoint ids that repeat after a savepoint, completion by counting subtasks, and a restored commit that is checked against the new parallelism.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who numbers the writers | Each writer opens its own attempt through Raft. The plan is whatever set of attempts a commit names. | One generation for all subtasks needs an `OperatorCoordinator`, which is internal API and must not block. |
| What opening fences | Nothing. A commit discards earlier attempts for the same vnodes. | Fencing at the open lets a stale task's delayed request stop the rightful writer, and the restored checkpoint still needs the old attempts' cuts. |
| What a commit lists | The last cut of each writer; it covers the earlier ones. | A list of all cuts makes the assembler track aborted checkpoints, and grows with them. |
| Identity of a checkpoint | Epoch plus a digest of predecessor and cuts, kept in the history | Flink's ids repeat after a savepoint. With the epoch alone, a commit from an abandoned run looks like a duplicate and is skipped in silence. |
| When an older savepoint is refused | At the restore, without restarts | At the first commit, Flink has already completed a checkpoint that can never be committed. |
| Key to vnode | Flink's key group selects a vnode range, and a second hash the vnode. | The schema's key hash does not align with key groups, so a keyed job would shuffle twice. The price is that the maximum parallelism is fixed, as it already is for keyed state. |
| Rows without credit at a barrier | Credit admits a whole batch of at most 1 MiB, so a cut never waits. | Credit for each row takes three locks a row. |

Only closed blobs are repaired, and only a cut reports that a blob has ended. So the coordinator closes an attempt after 30 s of silence, and a live writer cuts by itself after 10 s. The second is free because cuts are cumulative, and it also covers an engine with long intervals or one that is stalled at the cap.

The rejected options were not built; the reasons come from Flink's source and from the races in `ExternalCheckpointTest`.

## What went wrong

All three faults were in credit, which is simple with a fixed plan and is not with attempts that come and go.

1. **Credit beyond the cap alternated.** Staged bytes count toward the cap, but if they fill it alone, the barrier that would release them waits behind a blocked row. So a blocked writer gets more while the sinks have no backlog. The first version granted that only in the reply to a poll that said "blocked", and took it back with the next. In 7 of 3,700 simulator seeds the writers were never unblocked at the same time, and no checkpoint completed. The extension now lasts until there is a backlog.
2. **Killed writers kept their credit.** The process test passed, but its log showed the new writers waiting over 20 s after a task manager was killed: the dead attempts held the whole cap until they were closed. Only writers that have polled in the last 1.2 s hold credit now. The test went from 84 s to 56 s.
3. **Dividing the credit anew forgot grants** that were not yet confirmed, so the same room was granted twice. The unit test for the second fault found it.

After the fixes 2,000 seeds with an outside engine pass. Three planted faults (`delete-staged-blob`, `commit-later-cuts`, `discard-later-attempts`) are each caught within 60 seeds.

Two surprises in the tooling: Flink has its own unrelocated `snakeyaml-engine`, of another major version than ours, so relocation is needed and not only tidy; and Flink's Kafka connector 5.0.0 calls an internal method that kafka-clients 4.4.0 lacks, so the benchmark gives it 4.2.0.

## First measurements

`benchmarks/run-flink`: a sequence source, a shuffle by a skewed key, a running total in keyed state, and a chained sink. 2 subtasks in a Flink 2.3.0 mini cluster, a checkpoint each second, 10 s of warm-up and 12 s of measurement (3 s and 5 s for `bare`). epochlog has 3 coordinators, 3 blob nodes with fsync, and a worker that reads every row. Kafka 4.4.0 has 3 brokers without fsync, transactions, lz4, 256 KiB batches, and no reader during the run; its connector is 5.0.0 for Flink 2.2, as there is none for 2.3. Both use plaintext. Each run ends by checking that the committed row count equals the written one. The 32-core machine was shared, with a load of 37 to 119, so only large differences mean anything.

| Unlimited rate | Million rows/s | Thousand rows per core-second, all processes | Checkpoint median, ms | Checkpoint maximum, ms |
|---|---|---|---|---|
| epochlog | 1.36, 0.91, 1.63 | 546, 343, 509 | 179, 198, 180 | 434, 435, 283 |
| Kafka | 0.83, 0.09, 0.86 | 151, 33, 140 | 241, 677, 241 | 335, 1,859, 323 |
| Discarding sink | 2.45, 2.11, 3.32 | 953, 1,164, 1,097 | 98, 126, 64 | 167, 256, 81 |
| `LogWriter` alone | 12.5, 11.0, 19.5 | 2,288, 2,427, 3,178 | 96, 93, 52 | 116, 166, 76 |

The cause of Kafka's second run is unknown. In the first pair epochlog's longest checkpoint was the longer one. At an unlimited rate a barrier mostly waits behind queued rows, so the second table uses `--rate 300000`, at which Flink's rate limiter delivered only 41,000 to 86,000 rows/s.

| Limited rate | Checkpoint median, ms | Checkpoint maximum, ms |
|---|---|---|
| epochlog | 71, 36, 42 | 128, 43, 68 |
| Kafka | 199, 129, 141 | 400, 134, 164 |

The job reaches about 10% of `LogWriter` alone, and about half of its own rate with a discarding sink. Flink's shuffle and state account for most of the first gap. The second is not explained: a subtask stops for `stageCut`, which is 5 to 10% of each second, and `LogWriter` alone needs under 0.2 µs for a row. The sink was not profiled.

## Profile of the sink

The benchmark's shared row counter was a memory fence for each row, and a discarding sink let the compiler drop work, so both were replaced first. The sink was 23% of the task thread's samples, half of it encoding, and the thread waited 3% of its time in `stageCut` and 3% more for input. With or without the sink, over half of the samples fall on one stall where Flink sets the key, which I could not explain: ParallelGC did not remove it, so it is not G1's write barrier alone.

These runs were on 6 cores of a busy machine, for Flink and the whole cluster. The job without a store ran at 3.8 to 7.3 million rows/s there, so the single gains are within the noise.

| Change | Million rows/s | Before, alternately |
|---|---|---|
| Encode on a second thread | 3.53, 3.08 | 3.75, 3.32 |
| Build rows in a group of 8 KiB, and copy it to the batch in bulk | 3.01, 3.92, 3.78 | 3.16, 3.50, 3.09 |
| Both | 3.68, 3.69, 3.66 | the same |

The second thread alone gained nothing. My reading is that stores into a batch that another core has read miss the cache, and the task's next fence waits for them; the group keeps those stores in L1. The thread stays because it takes 9% of the samples off the task.

Two more changes were not timed alone: `writeRow` without a capturing lambda, and staging in the asynchronous part of the checkpoint. Sink V2 has no hook for the latter, but an operator that is chained after the writer can put the staging into its snapshot's futures (`StagingGate`). Unchained, the serializer waits instead, so no path drops the wait. With it a checkpoint takes as long as one without a store; before, it took 30 to 60 ms more. A wait in the assembler would have needed a new long poll, and was not built. The connector's page has the figures with all changes.

## Short jobs

A job of 100,000 rows took 263 to 506 ms, against about 135 without a store. I expected class loading, TLS or a graceful shutdown. A timeline of every call showed none of them, but two groups of jobs: about 170 ms, and 350 to 560 ms. **The first writer to open was granted the whole cap.** The next got nothing until the first had learned of a lower limit and confirmed it, which takes two held polls of 200 ms. That hit about half of all starts. The coordinator now reserves the share of the vnodes that have no writer.

The other changes are small. Their variants alternated job by job in one JVM, on 6 cores with the cluster and on tmpfs, 55 to 102 jobs each; rows of different series do not compare.

| Change | Median job without, ms | With, ms | Kept |
|---|---|---|---|
| One client for a job's tasks, the leader handed to each writer, and no delay before a new client's first redirect | Not timed alone | | Yes: one search for the leader in place of six |
| One committer, chained to the assembler | 167 | 162.5 | Yes |
| The final checkpoint waits for the last cut, and the task does not | 167 | 164 | Yes, with aligned checkpoints only |
| Close the writer during the final checkpoint | 167 | 164 | Yes |
| These three together | 167 | 157 | |
| Open the attempt on another thread | 159 | 160 | Only for the next row: the first record arrives 2 ms after the task starts |
| Buffer 1 MiB of rows while it opens | 148 | 146 | Yes |
| Allocate the batch at its full size | 146 | 146.5 | No; a one-line experiment |

Chaining makes the committer restore before the assembler verifies, so a refused commit now ends the job as a refused restore does. Without the task's wait for the last cut, a failed staging only failed checkpoints, which a job may tolerate; the gate now fails the task at the next barrier.

On tmpfs, after 70 s of warm-up, one series reached 139 ms against 113 (81%). On the shared disk the job reaches 62 to 74%. These are the medians of one traced series there, in ms after the submission:

| Event | epochlog | No store |
|---|---|---|
| The tasks start; until then it is Flink's scheduling | 86 | 86 |
| Connected | 93 | |
| Attempts open | 112 | |
| Last row | 140 | 107 |
| The cuts of Flink's first checkpoint are staged, after the allocation and the append | 150 | |
| The last cuts are staged | 164 | |
| The final checkpoint is complete | 180 | 134 |
| Committed and closed | 191 | |
| End | 195 | 137 |

What remains is five Raft entries and an append in sequence. The median calls took 11 ms to open, 7 to allocate, 6 to append, 9 for each cut and 9 to commit. A call often waits behind the other writer's entry, because a log has one in flight. 80% allows 34 ms in all.

### One entry fewer, and entries in parallel

On an idle machine the job took 161, 168 and 159 ms against 117, 126 and 122: 73 to 77%. A trace of every call showed ten Raft entries in sequence, of about 4 ms each, because the two writers took turns.

| Change, traced, one series each on a loaded machine | From the first open to the end, ms | Job, ms | No store |
|---|---|---|---|
| None | 66 | 151 | 113 |
| Up to four entries of a log's writers in flight | 62 | 149 | 113 |
| That, and the first blob in the entry that opens the attempt (`e6e8e13`) | 45 | 130 | 104 |

The second change saves more than its one entry: the first cut is now staged and committed before the last one is ready, so neither waits for the other. Staging queued cuts in one entry was therefore not built.

## Large input, again

With Flink and the cluster on the same 6 cores the job keeps 75 to 80% of its rate without a store. `perf` puts 8% of the task thread in the sink and about 1.5% in copying, and JFR 5% in all. Over half of the samples are on a few instructions of the keyed state update. ParallelGC and a pre-touched heap did not change the rates beyond the noise, and gave 85% and 75% in single runs. With one subtask and the cluster pinned to other cores, the job keeps 94, 77 and 96%. My reading is that the state misses the cache more often when the store shares the cores; no counter confirms it.

That reading underestimated the sink. One job's rate varies more between JVMs than the sink costs, so a temporary switch skipped stages of the sink in one running job, in random order every 95 ms. These are ns of a task thread for each row, on 12 cores of a busy machine:

| Stage | Before | With the new `RowBuilder` |
|---|---|---|
| The job with a sink that returns at once | 372, 380, 438 | 452, 527, 442 |
| Computing the vnode (3 ns in one run) and building the row | 63, 77, 66 | 35, 41, 45 |
| Copying the group, and handing the batch to the encoder | 37, 15, 26 | 12, 17, 25 |
| The whole sink | 100, 92, 92 | 47, 58, 70 |

**Building the row was the largest part.** Each value went through a switch on its type and a chain of loads to its lane, and each row made three passes over the columns. `RowBuilder` now keeps the lanes of 64-bit columns, counts assigned columns, and marks them with a row version that needs no reset; a batch without nulls clears no flags. Together, in a loop on one core, five `int64` columns take 4.4, 6.1 and 6.2 ns against 20, 36 and 35, and a row with a string and nulls 42, 24 and 34 against 57, 33 and 52. The parts were not timed alone.

| Alternating whole jobs, million rows/s | Before | After |
|---|---|---|
| 12 cores, `--warm-up 5 --duration 7` | 3.55, 3.66, 3.78, 3.68, 3.97, 3.82, 4.08 | 4.88, 3.79, 4.55, 4.74, 4.40, 4.11, 4.50 |
| 8 cores beside a build, `--warm-up 6 --duration 8`; `discard` had 5.89, 4.70, 4.79 | 3.53, 3.37, 3.20, 2.93 | 5.62, **2.70**, **3.07**, 3.86 |
| The runs with the switch, while the whole sink was on | 4.24, 4.24, 3.77 | **4.00**, **3.42**, 3.90 |

Why the job without its sink was slower in the switched runs of the new code is not explained.

These were temporary edits that did not help, in ns for each row against the unchanged sink in the same job: encoding on the task thread +56, no group +25, a group of 2 KiB +15 and of 32 KiB +4, a quarter of the batch size +22, and no `numRecordsSend` counter +19, -19, +4 and +3. A wall-clock profile showed no wait for the encoder, credit or a checkpoint among its entries above 1.5%. Collector pauses are 10 to 30 ms about every 1.4 s with either sink.

The disassembly explains the stall at the key: about 45% of the samples follow the four dependent loads of Flink's state map (bucket, entry, key, value). Another 10% in one run followed the load of one object's header, probably the key selector's. A lambda without captures is shared by all tasks, so I suspected false sharing that depends on where the collector puts it. A selector class with an instance for each task did not remove the variance (epochlog 4.34, 3.83, 3.21; `discard` 6.27, 5.43, 4.30), so the job is unchanged.

## On idle machines

The figures above come from busy machines. These are from idle ones with 32 cores, alternately.

| | epochlog | `discard` | Share, by medians |
|---|---|---|---|
| Short job, ms; Zen 3, `44dd71f` | 149, 139, 140, 131 | 110, 110, 106, 108 | 78% |
| The same, `ee7b0e0` | 145, 139, 139, 138, 153 | 107, 108, 109, 105, 119 | 78% |
| Unbounded, million rows/s; Zen 3, `44dd71f` | 4.70, 4.78, 4.79, 4.81, 5.87, 5.87, 4.52, 5.47 | 5.50, 4.69, 6.68, 6.01, 6.09, 6.16, 7.20, 5.80 | 79% |
| The same, `ee7b0e0` | 5.58, 5.20, 5.26, 5.24, 5.69, 3.79, 3.59, 3.86, 3.56, 4.18 | 5.50, 5.99, 5.32, 6.93, 6.33, 6.12, 7.40, 6.88, 4.90, 4.29 | 77% |
| Unbounded; Zen 5, `44dd71f` | 4.17, 3.75, 3.29, 3.76 | 4.43, 4.25, 4.47, 4.56 | 84% |
| The same with a fixed, pre-touched heap of 1 GiB | 3.83, 5.02, 4.21, 3.85 | 5.40, 5.04, 5.32, 5.69 | 75% |
| Short job, ms; Zen 5, `ee7b0e0` | 139, 142 | 117, 114 | 82% |
| Unbounded; the same | 3.47, 3.59, 3.60, 3.23 | 3.69, 4.00, 3.69, 4.05 | 92% |

I expected an idle machine and a fixed heap to remove the variance between JVMs. Neither did: one setting ranges from 3.6 to 5.7 million rows/s. async-profiler puts 6.4 to 7.3% of the task thread in the sink, and 60 to 80% in the stall at Flink's state map, so the sink's own instructions do not explain a gap of 20%.

A short job's chain is now: connect, open, poll for credit, append, stage, commit Flink's first checkpoint, take the final checkpoint, and commit. A Raft entry takes about 5 ms over a dozen thread hops, of which the fsync is 0.5 ms, and no step dominates. `ee7b0e0` connects to all coordinators at once, sends the open before it starts the writer's thread, and retries the standby allocation without a delay. Together they gave 141 and 137 ms against 148 and 143 in traced runs on Zen 5, and no visible gain on Zen 3. They were not timed alone. An asynchronous commit would save an estimated 3 to 5 ms. It was not built, because it would add risk to the path that decides what is saved.

### More runs, and a short job's timeline

Two pairs were too few. These are the further runs on the Zen 5 machine, whose host was busy at times:

| | epochlog | `discard` |
|---|---|---|
| Unbounded, million rows/s | 4.31, 4.44, 3.56, 5.60, 3.37, 3.77, 3.63, 3.65, 2.20, 1.88, 2.59 | 6.66, 5.29, 4.54, 5.70, 4.96, 4.93, 4.93, 2.45, 2.22, 2.34, 3.72 |
| Short job, ms | 119, 121, 157, 158, 181, 184, 202 | 100, 101, 120, 127, 128, 145, 191 |

On eight machines with 8 cores each, the rate of one job moves by 20% from one second to the next, with either sink. A warm-up of 8 s is also too short there: C2 still took 5% of the samples with our sink, and under 1% with `discard`.

| 16 runs each on those machines, `25bc763` | Mean, million rows/s | Share of `discard` |
|---|---|---|
| epochlog, 8 s of warm-up | 3.26 | 78% (median pair 80%) |
| epochlog, 22 s of warm-up | 3.35 | 82% (median machine 85%) |
| The same, with `SubtaskWriter.write` never inlined | 3.38 | 83% |
| The same, with a `write` that only hashes the record | 3.85 | 95% |

I guessed that the sink used up the inlining budget of Flink's operator chain; the third line refutes that. The committer's topology costs about 5%, and the rows 13%, which includes the store's use of the same cores.

**The short job reaches only 72% there** (16 pairs, 56 to 89%). These are the medians of one machine, in ms after the submission:

| Event | epochlog | `discard` |
|---|---|---|
| The operators are open | 84 | 81 |
| The attempts are open | 97 | |
| The barrier of Flink's first checkpoint reaches the writers | 105 | 87 |
| That cut is durable; staged | 114; 121 | |
| Last row | 118 | 99 |
| The last cut is durable; staged | 123; 132 | |
| The first commit, which delays the final barrier | 126 to 133 | |
| The final checkpoint is complete | 144 | 115 |
| The last commit has returned | 151 | |
| End | 154 | 117 |

Half of the gap precedes the last row, and half follows it. Two temporary edits addressed one half each, with one run on each of six machines:

| Variant | Job, ms | Median |
|---|---|---|
| Unchanged | 146, 215, 166, 164, 176, 171 | 169 |
| 4 MiB of rows buffered during the open, in place of 1 MiB | 158, 164, 167, 159, 164, 167 | 164 |
| Commits on another thread, without the wait that would make this safe | 143, 138, 198, 154, 168, 156 | 155 |
| Both | 155, 290, 167, 159, 172, 168 | 168 |
| `discard` | 111, 129, 120, 116, 131, 119 | 120 |

80% needs 150 ms, so neither was kept. With the larger buffer the first barrier still arrives at the same time, so the wait for the open is not what delays it. With asynchronous commits the final checkpoint waits for the last cut's staging instead. Not tried: connecting to the blob nodes during the open, which might save 3 ms of the first append, and a final cut that is staged and committed in one Raft entry, which would need another way to keep its blobs while Flink is down.

## Assumptions, checked against the source of Flink 2.3.0

| Topic | Source | Result |
|---|---|---|
| Commit order and retries | `CommitterOperator` commits one checkpoint at a time, oldest first, also during the restore. `CheckpointCommittableManagerImpl` retries only on request; an exception fails the task. | Holds |
| Subsumed and aborted checkpoints | A notice commits every id up to its own. Nothing is dropped on an abort. | Holds |
| End of input | `SinkWriterOperator` emits once, with the last id plus 1, and never again. Without checkpoints, or in batch mode, `endInput` commits everything. | Holds |
| Unaligned checkpoints | `SinkTransformationTranslator` disables them on every edge after the writer. | Holds |
| Restore and rescale | The committer's state is a list, and a pending commit is committed before its task runs. | Holds |
| Barriers without alignment | In at-least-once mode a later barrier's cut can reach the assembler first. | The assembler now takes only cuts up to its barrier. No test forces this order. |
| Batch mode | The adaptive scheduler divides key groups by data volume unless the parallelism counts as configured. | **Fault:** the job failed with "a row of key group 6 reached the subtask of key groups 3 to 5". Fixed, with a test. |
| Class loading | Not read. `FlinkFailureIT` runs the shaded jar in stock processes, through restarts. | |

A second reader compared `ExternalLog` with the design, and found no fault in staging, commit, refusal or discarding. One limit is below.

## Open

- Reads do not pause around an external job's barriers, which the coordinator cannot foresee. The read budget gets the latency of its slowest cut with each commit.
- The history holds 10,000 checkpoints. A restore that repeats more commits than that, after as many aborted checkpoints in a row, is refused.
- An attempt that opens after the rightful one and stages rows keeps them until the next restore.
- Every barrier commits an epoch, even an empty one, so a savepoint becomes "older" although no row followed it.
