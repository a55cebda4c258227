# An upsert sink that is added within an update deletes the key

## Problem

Without an `upsert` sink, an external job's epoch may end between an `UPDATE_BEFORE` and its `UPDATE_AFTER`. An `upsert` sink that was added later could commit that epoch alone, as a delete. `AddedUpsertSinkIT` showed the row of an existing table vanish with its other columns. The documented `--from latest` did not help either if the epoch was staged or prepared, and committed after the sink was added.

## Options

Only the last was built.

| Option | Problem |
|---|---|
| Always hold an open update | A job of sums would fail at each key change, although it needs no pairs. |
| Let readers commit only at epochs without an open update | Such an epoch may never come, and a transaction cannot grow without limit. |
| Record the epochs, and refuse a start before them | The sink cannot read that backlog. |

## Fix

A cut names the last of its segments that ended within an update. It is a number and no flag, because an engine may drop a cut, whose rows the next one then covers. The coordinator records the epoch when it is prepared. A new `upsert` sink must start after it, and a checkpoint that is prepared after the sink was added is refused.

I first passed Flink's `withDeleteOnUpdateTimeout()` to the writer, to exempt intended deletes. But two `UPDATE_BEFORE` records of one key also leave an intended delete. So the writer exempts every Flink cut for which an `upsert` sink has existed since the previous one, because the pairing operator has checked it.

## Epochs without a record

Epochs of clients of release 0.3.0, and those from before the feature level was raised, have no such record. Refusing all of them would refuse a sink on the backlog of every insert-only job. So the sink's tasks check their rows, and stop before they commit an epoch that ends within an update.

They must check no other epoch, because beside an `upsert` sink a lone `UPDATE_BEFORE` is an intended delete. The command that adds the first such sink stores the committed epoch as the unproven requirement `PAIRED_UPDATES`, which the state machine of 0.3.0 stores too. The coordinator lowers that bound to the last epoch without a record.

## Cuts that are staged before the sink

An unrecorded cut can be staged before the sink and committed after it. Checking one more epoch would be a guess, since several checkpoints can be pending, and it would stop every `--from latest` of an application of 0.3.0 that changes keys.

From feature level 0.5, the command that adds the sink records each attempt's last staged cut. The commit of such a cut without a report raises the bound, and restarts the `upsert` sinks in the same entry. So does a later cut that covers it; the first version missed that, as an independent model tester showed with a dropped cut. At feature level 0.3, the leader refuses to prepare a checkpoint that reports an open update beside an `upsert` sink, which needs no state.

What remains is a [known issue](../../../docs/known-issues.md#lost-doubled-or-wrong-rows) below level 0.5, where no command may record the cuts. A cut without a report that ends in a lone `UPDATE_BEFORE` must stop the sink if it was staged before the sink, and is an intended delete if it was staged after it. I applied both orders of the commands, and the snapshots are equal byte for byte at levels 0.3 and 0.4, and differ at 0.5. So a leader that starts from that state cannot tell the two apart.

Tests: `AddedUpsertSinkIT.keepsTheRowOfAnUnreportedOpenUpdateThatCommitsAfterSinkAdd`, which was the expected failure, and `ExternalLogUpgradeTest`.
