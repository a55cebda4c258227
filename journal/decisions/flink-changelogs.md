# Changelogs and unsafe jobs in the Flink sink

## An update that a barrier splits

The SQL sinks paired `UPDATE_BEFORE` with the next row of its vnode, and a shuffle puts other keys between the halves. Pairing by key fixes that within a transaction. It does not help when the source emits the halves as two records and a barrier falls between them: the first epoch is committed alone, as a delete. With 100 such updates, the release reset the extra column and deleted the child rows.

No local rule separates that case from an update that changes the key, whose `UPDATE_AFTER` goes to another subtask, or from a filter that dropped the `UPDATE_AFTER`. These options were compared by reasoning; only the last was built.

| Option | Problem |
|---|---|
| Ignore `UPDATE_BEFORE` in upserts | A changed key stays for ever. |
| Store open retractions in the sink's database | It needs a table and a timer in every sink, and `job wait` would return before the deletes. |
| Hold the last record of each upstream subtask | Exact only if no earlier shuffle has interleaved the pairs. |
| Count unmatched halves | After a shuffle the counts of one subtask are unrelated. |
| Hold by key in Flink state, with a timeout | A key change is deleted late, and a stall beyond the timeout is still a delete. |

Holding across barriers applies only while the job has an upsert sink, because it would make an `increment` move between two keys visible in halves. An embedded application chooses its own cuts, so `LogWriter` refuses a cut that directly follows an `UPDATE_BEFORE`. It does not notice interleaved pairs, since that would refuse every unmatched retraction too.

Sink V2 writer state is redistributed round-robin, and a writer can only write its own vnodes. Keyed state would start a state backend and sort batch input. So the records are union state of a new operator, `UpdatePairer`.

**Wrong guess:** a `uid` would make the new operator harmless. Restoring state that the release's jar had written failed in two of three cases. An unaligned checkpoint stores in-flight records under the first operator of a task, so the pairer now takes the writer's id. Without a `uid`, ids depend on the number of preceding operators, so there the pairer replaces the staging gate. All three cases then restored with a rescale and matched the model. `OperatorIdsTest` has the release's ids.

**Wrong guess:** beyond 65,536 held records the oldest could be emitted. With 200,000 `UPDATE_BEFORE` records ahead of their `UPDATE_AFTER` records at parallelism 2, that deleted 68,928 child rows without an error. The limit now follows the heap, and exceeding it fails the job.

## A key selector that is not the schema's key

Shuffling by the mapped row would move the keys of existing logs to other vnodes, and cannot repair an order that `withPartitionedInput()` has already lost. Comparing the selector's value with the columns would refuse valid composite keys. So the sink checks the property itself: one schema key, one vnode. A check within a writer misses a selector with few values, each on its own subtask, so writers send the hashes of new keys to the assembler. Hashing runs on the encoder's thread, and only for jobs whose sinks need key order. Memory is bounded by keeping the lowest hashes, so a rare violation among millions of keys can be missed.

## Replacing the sample with a proof

The sample missed one misrouted row among 300,001, and 100 keys that changed their vnodes across a restore. The options were compared by reasoning; only the last was built, and its CPU cost was not measured.

| Option | Problem |
|---|---|
| Shuffle by the hash of the mapped row | It maps each record twice on the task threads, moves the keys of existing logs, and hides an order that an earlier `keyBy` has lost. |
| Every key in Flink state | State without a bound, for each ordinary job. |
| Compare the selector's fields with the columns | Reflection for each row, on the task thread. |
| Eliminate candidate formulas, with a table of keys as the fallback | An unusual selector with more than 2,097,152 keys needs an option. |

If one function of the key columns yields the vnode of every row, no key has two vnodes, whatever the function is. So a wrong or missing candidate can cost a stop, but never a wrong table. Candidates cover the usual Java hash codes. The first row rejects nearly all of them, and the state is a bit set.

An embedded application's function from key to vnode is arbitrary, and its checkpoint has about 100 bytes a writer. It gets the table of keys within one client, and a refusal of hashed vnodes after a change of ranges. Writers in different processes share nothing but their cuts, so a key that two of them write is not detected.

## A stall, a filter or a key change

Until the `UPDATE_AFTER` arrives, a stalled source and a filter have produced the same records, so no rule can separate them, and the default is now to fail. A key change does leave evidence: an unpaired `UPDATE_AFTER` in some subtask. Counting was rejected above because the counts of one subtask are unrelated, but their sum at a barrier is exact. The pairers send counts to the assembler, and embedded writers put them into their cuts. Second halves are assigned to the newest first halves, because otherwise a steady flow of key changes would explain a stalled update. The failure allows restarts, unlike the other refusals: each restart waits again, and the job keeps its checkpoints.

**Found by the new test:** `flink stop` failed with `PartialFinishingNotSupportedByStateException` if only some pairers had ever held a record. A subtask without state acknowledges with a null snapshot, which loses its finished flag. Each pairer now registers an empty list state.

**Wrong guess:** the first version of the misrouted-row test still passed its row after the fix. Its two selector values happened to share one of 256 vnodes, so the row was not misrouted.

## Staging without a commit

Credit beyond the cap exists because a barrier waits behind a blocked row. A fixed limit for all writers would deadlock a Flink job whose checkpoint exceeds it, and every large batch job. So a writer declares whether its next commit is certain; the others stop at twice the cap. Refusing unbounded sources is not enough, because a generator of `Long.MAX_VALUE` records declares itself bounded. It was built anyway (`2f8292e` has it) and removed: three tests of Flink's own sink suite run such a job and commit it with `flink stop`.

Flink's source showed a sibling of `AT_LEAST_ONCE`: with checkpointing off it uses the same barrier handler, so savepoints are not aligned. One of our own tests took such a savepoint. They are now declined unless they stop the job, and that test uses a long interval. The source also assigns an unaligned checkpoint's output buffers to arbitrary subtasks after a rescale, so the sink's shuffle is now always aligned. Neither the doubling nor the reordering was reproduced.

A savepoint that was declined with an ordinary exception counted against `tolerable-failed-checkpoints` and failed the job. It is now declined with a reason that Flink does not count.

## Two writers

The leader keeps the owner of each polling writer in memory and refuses another owner. Replicating it would add a refusal to the state machine and need an expiry for killed jobs; safety already rests on the chain of checkpoints.

## Flink versions

Four differences separated 1.20 from 2.3: two static methods of `CheckpointingOptions`, the return type of `getCheckpointId`, a constructor of `CommittableSummary`, and the default chaining strategy. Each has a form that exists in all versions, so one jar needs no reflection or module for each version.
