# Simulator

Tests on real processes reach a few interleavings a minute. The races in this design last milliseconds and need two or three faults at once. The simulator runs the production `Coordinator`, `Worker` and `BlobServer` on one thread instead; `docs/testing.md` lists its faults and invariants.

## Decisions

**The expected output comes from source offsets.** An oracle that decoded the stored blobs would share the writer's mistakes. Each produced row has an id and names its predecessor, and an offset is a row id. A replay produces new rows, so a split is a tree, and a committed offset selects one path. A row of an aborted epoch is on no selected path.

**Blocking without threads.** A sink call or an fsync must be able to hang. Real threads with handoffs would cost a context switch for each call. Here the call returns at once, and the executor withholds the task's result and keeps its thread occupied until the call is released. The outcome is thus fixed when a call starts; a commit that takes effect later is modelled as an error followed by a late commit.

**A model of Raft, not Ratis.** Ratis has its own threads and clock. The model keeps what the coordinator must tolerate: deposed leaders that still serve, entries whose fate the next leader decides, and failures of appends that commit.

**Faults follow messages.** A checkpoint is open for a few milliseconds, so half of the faults start within 5 ms of a report, an append, an allocation or a read. Each seed enables a random subset of the fault kinds. I did not measure either choice by itself.

**Defensive checks count as failures.** A refused command or a stopped lane keeps the data right and would hide its cause, so `NoInternalErrors` fails the seed.

## Bugs found

| Found after | Bug | Fix |
|---|---|---|
| The first seeds | The coordinator did not serve `probe_leader`, so a client could not leave a frozen leader | Serve it, after confirming leadership |
| 423 seeds | A blob that expired while busy and without a standby stayed open, and was never reclaimed, once the writer went idle | Check the expiry again after each acknowledgement |
| 1,590 seeds | After `OVERLOADED` a writer switched blobs and resent every frame at once, which overloaded the next replicas, without end | Halving the bytes in flight passed 20,000 seeds. The same storm appeared on real processes, and `AppendSender`, which resends to the same replica, replaced that fix |
| 4,443 seeds | A retried `AddSink` that arrived after `RemoveSink` recreated the id at a later position, over the sink's old progress. `SubmitJob` after `DropJob` had the same flaw | The metadata keeps the last 1,000 retired ids |

Two failures were the simulator's own. Its disk did not sync the directory at a node's start, which the real one does. And `HistoricalReadsObeyBudget` assumed that grants of one instant are answered in the order in which they are made.

Someone who wrote neither correction reviewed both, and changed neither.

- **Directory sync: as strict as before.** `FileBlobDisk.loadBlobs` ends with `syncDirectory`, so the model now does what the real disk does and no more. It makes directory entries durable, not file contents, and a power loss still drops unsynced changes before the start. `skip-directory-sync` is still caught, by seed 2.
- **Simultaneous grants: as strict for every amount of bytes.** With one grant in an instant the condition is unchanged. With several, it accepts a set exactly if the old check accepts it in some order, so the overshoot is still at most one grant. It no longer judges the order within an instant, which replies do not show. A bucket that keeps granting in debt (`overdraw-read-budget`) is caught.

## Planted faults

`simulation/check-planted-faults` applies each patch alone. All were caught. The seed is the first failure that one of three threads reported, counting from 1.

| Patch | Fault | Seed | Caught by |
|---|---|---|---|
| `acknowledge-before-sync` | A blob node acknowledges an append without an fsync. | 2 | `SavedRowsAreDurable` |
| `assume-commit-succeeded` | A lane treats a commit with an unknown outcome as successful. | 6 | `ReclamationFollowsCommit` |
| `barrier-waits-for-credit` | An actor handles a barrier only when it has credit. | 6 | `CheckpointsIgnoreSinks` |
| `close-blob-early` | A writer closes a blob that holds a block of the next cut. | 81 | `NoInternalErrors` |
| `commit-partial-epoch` | A lane commits inside an epoch when the next block has not arrived. | 1 | an exception in the worker |
| `count-reports` | A phase finishes when enough reports have arrived, whoever sent them. | 2 | `PhasesNeedPlannedActors` |
| `delete-open-blob` | A blob is deleted once its committed rows are delivered, even if it is open. | 2 | `ReclamationFollowsCommit` |
| `drop-compare-and-set` | The sink commits without comparing its progress. The check belongs to each connector, so this patches the simulated one. | 70 | `RowsCommitOnceInOrder` |
| `ignore-backlog-in-credit` | Credit is granted up to the cap, whatever the backlog. | 2447 | `BacklogStaysWithinCap` |
| `ignore-generation` | A phase counts a report of any generation. | 85 | `PhasesNeedPlannedActors` |
| `leak-prefetched-frames` | A lane keeps its prefetched frames when its connection closes. | 1 | `DroppedJobsLeakNothing` |
| `overdraw-read-budget` | The read budget keeps granting while it is up to 2,000 bytes in debt. | 215 | `HistoricalReadsObeyBudget` |
| `read-uncommitted-epoch` | The leader shows a cut to readers when it is reported, before its checkpoint commits. | 2 | `SinksSeeOnlySavedRows` |
| `read-without-budget` | A lane reads history without asking for budget. | 67 | `HistoricalReadsObeyBudget` |
| `reclaim-behind-fastest-lane` | A blob is deleted once the first of its vnodes is truncated past it. | 1 | `ReclamationFollowsCommit` |
| `replace-replica-early` | A replica is moved in the metadata before its copy exists. | 48 | `SavedRowsAreDurable` |
| `restage-committed-range` | The leader commits a range again when the table is ahead of the truncation point. | 230 | `SimulatedTable` |
| `skip-directory-sync` | A blob node acknowledges the first append without syncing the directory. | 2 | `SavedRowsAreDurable` |
| `truncate-before-commit` | A lane reports its truncation points before the sink has committed. | 20 | `ReclamationFollowsCommit` |
| `truncate-before-table-commit` | The leader truncates when a coordinated sink's rows are staged. | 5 | `ReclamationFollowsCommit` |
| `wait-for-two-replicas` | A writer treats frames as durable after two acknowledgements. | 2 | `SavedRowsAreDurable` |

`drop-compare-and-set` shows that the simulator produces the races that need the check. It says nothing about the real connectors. `close-blob-early` (seed 1,337 in an earlier run) and `ignore-backlog-in-credit` can escape the 600 seeds of CI. The cap's invariant is loose: it allows the largest row for each of 8 actors, 25 KB, against caps of 0.5 to 50 KB.

## Result

Seeds 1 to 100,000 passed: 993 million events and 468 hours of simulated time, in about 5 minutes with 12 threads on a heavily shared machine. A seed took about 32 ms of CPU in a run of 10,000. The rarest branches were a commit fenced by the sink (1,249 seeds), a fenced claim (1,893) and a denied budget request (2,060).

The clusters are small: at most 4 workers, 6 blob nodes, 8 actors and 24 vnodes. That run did not simulate external checkpoints; the negative seeds were added later.

## A grant at the instant of a new ceiling

Commit `748508b` stops checking a grant that is answered at the very instant at which a job's settings
change: in seed 1899 the grant had been decided under the old ceiling. It was checked by someone
who had not written it. The exemption covers one instant of simulated time for each update, such grants
still count toward the bytes that may be read, and every later grant is checked as before.

## Two failures in 40,000 seeds, after the tuning

- **Seed 33304, a product fault.** A node never returned, and its replicas were not all repaired after
  75 s. Repair tasks listed the dead node among their sources, and a copy that started there waited out a
  10 s read timeout. Readers probe and fail over within 500 ms, but repair reads one source at a time.
  Tasks now list only nodes that are up.
- **Seed 8378, a fault of the simulated disk.** A repaired replica was synced and renamed, and the power
  failed before the directory sync. The disk drew that the rename survived, so the replica was durable,
  but it recorded durable lengths only at a directory sync. It now records the file's synced length for a
  rename that survives too.

## One more in 100,000

**Seed 25214, a product fault.** A deposed leader handed a worker a lane with old truncation points. The
lane asked for an epoch whose blob was already deleted, got an empty list, and stopped with "the sink is
ahead of the log". No row was wrong, but the lane would have needed an operator. The coordinator now refuses
a poll for truncated epochs, and replaces the readers' generation after six in a row, since one such poll
may only be a delayed request.

**Review of the disk's correction, by someone who did not write it: as strict as the original.**
`SavedRowsAreDurable` asks whether the bytes were ever durable under the blob's name, and a directory entry
that has survived a power loss is durable. `losePower` records the length before `loseUnsyncedBytes` raises
it, so only bytes that an fsync covered count. It makes no new draw, so every seed injects the same faults.
At f479e98 the invariant still catches `acknowledge-before-sync`, `skip-directory-sync`,
`replace-replica-early` and `wait-for-two-replicas`, each within 13 seeds.

**Seed -15686 missed its deadline** (1 of 19,999 external seeds): 2,770 of 3,020 rows were saved after 75 s.
The fault was in the simulated engine. It wrote one batch in each tick of 40 ms, and the seed has batches of
165 bytes and rows of 280, so a batch was one row. The writer still had capacity. `LogWriter` goes on while it has
capacity, and the engine now does too, up to the same 30 rows a tick. That changes the draws of the negative
seeds, so the cause was confirmed separately: with the loop enabled only after the faults, the same schedule saved
every row in 8.2 s. The deadline is unchanged. Seeds -16,500 to -15,501 pass.

After these fixes, seeds 1 to 100,000 passed at `fd2f82e`: 986 million events and 470 simulated hours.
