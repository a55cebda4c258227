# Writers never infer a delete

## Problem

An `UPDATE_BEFORE` without a later row of its key has three causes: a key change, a filter, or a source that stalls within an update. Release 0.3.0 counted unpaired `UPDATE_AFTER` records over all subtasks, and deleted the key if the counts matched. Two expected-failure tests showed its limits. A stall beside one unpaired `UPDATE_AFTER` deleted a live key with its child rows, and key changes behind a shuffle failed the job at random. Three earlier repairs of the counting had each added a case ([one of them](../bugs/flink/key-changes-fail-job.md)).

## Options

They were compared by reasoning, and only the last was built.

| Option | Problem |
|---|---|
| Better evidence, such as more tags | The two inputs are the same records in the same order. No rule separates them. |
| Always delete at the timeout | A stall deletes other columns and child rows, which no later row restores. |
| Hold the record for ever | After a key change the old row stays, and nothing reports it. |
| Fail at the timeout, unless the user declares a delete | A job with key changes needs one option, and learns that from an error. |

## Result

The failure now comes from the subtask that holds the record. `KeyChangeCheck`, `UpdateTagger`, `UpdateReport` and `UnpairedRowCounts` are deleted, and with them a subclass of Flink's partitioner. An embedded writer refuses a cut while any key's last row is an `UPDATE_BEFORE`, so its cuts carry no counts.

The cost is a break: a job of 0.3.0 that relied on the inference fails until it is restored with `withDeleteOnUpdateTimeout()`. `SqlChangelogIT` follows that advice for a `HAVING` filter and for changing keys.

`OpenUpdateIT.stalledUpdateThatAnUnpairedUpdateAfterFollowsIsNoDelete` is the former expected failure, on whole tables.
