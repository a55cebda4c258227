# Combined runs

## Problem

In 0.5.0 a restart of the readers read the whole backlog again: 2.7 times the catch-up's duration for 26M rows, and by calculation 27 minutes after an outage of 13 hours. Keys at 18 times the memory took 3.8 times as long, with 3.4 writes a key, because the narrowest [pass](keys-beyond-memory.md) still exceeded the memory.

## Where runs live

| Option | Verdict |
|---|---|
| Blobs in the replicated table, with a Raft command for each run | Not built. Repair, moves, the disk budget, the cap and the loss detector would each need an exception, and a cache would get a stored format. |
| A successor asks every blob node for runs | Not built. That is 26,000 requests for 240 sink tasks, and one frozen node delays all. A node also cannot tell whether a run's checkpoints have survived a restore. |
| Files under leases on two blob nodes, listed in the leader's memory | Chosen. No command changed, and a lost catalog is published again within 5 s. |

The price is that a change of leader while a sink task is down loses its runs, as does a restart of the whole cluster. The leader accepts a publication only with checkpoints that its log has, so a restore from a backup needs no further rule.

A table stays in memory after its *snapshot* is written. Replacing every table with a run would have been simpler, but runs are evicted when disks fill, which is at the end of a long outage, and 0.5.0 would then have been faster.

## Merging

Sections are sorted by the upper half of the key's hash. A merge adds one hash range of each section to a small `ChangeTable`, so the rules of upserts and aggregates exist once. An `UPDATE_BEFORE` that ends a section becomes a delete, as it would at a commit. Without that, an `UPDATE_AFTER` that has superseded an insert in the next section would cancel the delete.

One thread, 35 sections of 28,000 changes over 176,000 keys, in ns for a change: combining 110, sorting and copying 110, encoding 35, decoding and merging 110. A change takes 23 bytes.

## What failed

- **Any order for all aggregates.** Seed 189 of the scenario `runs` showed that hash ranges break the sinks' contract of log order. A vnode that exceeds the memory is now merged once for each window of sequences, whose bounds come from the first hash range as a sample.
- **Windows for every sink, size-tiered merges and appends of 64 KiB.** Keys at 18 times the memory took 130 s, with 1.3 writes a key: the runs were not written by the end of the outage, and each window read all sections again. Four changes together gave 64 s and 1.00 writes; their shares were not measured. SQL aggregates accept any order. Sections are merged only at 48, or at 1.5M changes. Appends are 8 times as large. Sorting uses buckets, and copying one loop for each column.
- **Committing adopted runs at once** wrote most keys twice, 765 changes for 400 keys in `CombinedRunsTest`, because rows of the last 10 s do not count as a catch-up. A successor now first reads up to the head of its adoption.
- **Deleting the passes.** Without runs, at feature level 0.5 or on full disks, keys beyond the memory were hardly combined: 13,900 writes for 800 keys in `CombiningTest`. Narrow passes are back for that case, with under 2,400. The simulator's memory is rarely that short, so 600 seeds of four scenarios also ran with runs disabled and a limit of 3,000 bytes; none failed.

## Steady progress

At full size a shard's first commit came after 8.6 s, and one committed nothing for 18 s. By reading, its sink tasks were new, so the first transaction was one vnode of about 73,000 keys, three at once on one cold core. `BatchSizer` then tried three vnodes, to see whether that time was overhead. A transaction above 32,768 changes is now bounded by the last measured speed, to 1 s or a tenth of its connection's age. An outage so undoes at most a tenth of the time before it, or one vnode.

With 2 s for a vnode on the fake clock, `CombiningTest.commitsSteadilyWhileAServerIsUpForThirtySeconds` commits in every period of 3 s, and at least 13 vnodes in 29 s. It fails without the bound. The first commit still takes one vnode's time, and nothing was repeated at full size.

## Results

Each figure is one run on 6 reserved cores of a machine whose load average was 25 to 155, so they are not alternated series. Every run verified its rows.

| `keys_beyond_memory.py`: 70M rows, 12M keys | Seconds | Writes for a key |
|---|---|---|
| 0.5.0 on 4 cores, from the earlier study: enough memory; 128 MiB of heap | 61.8; 235 | 1.00; 3.38 |
| Runs: enough memory; 128 MiB of heap | 49.4; 64.0 | 1.00; 1.00 |

The ratio is 1.30, against an aim of 1.25. The two runs had load averages of about 80 and 45.

| `bench --features`, 26M rows over 2.5M keys, 3 workers | Seconds |
|---|---|
| 0.5.0, `--restart-readers` | 14.8 |
| Runs, `--restart-readers` | 12.1; 18.5, whose second half overlapped the start of a full build |
| Runs, no restart | 4.9 |

The cause was mostly the [start of the JVMs](restart-of-all-workers.md), which has later figures.

With 128 MiB of heap, 83 MB stay live, and merges allocate 320 MB/s. The collector then takes 45% of the worker's CPU time, and pauses it for about an eighth of the time. The server needs 127 core-seconds instead of 103, probably because a slice of 512 KiB has too few keys to visit index pages in order. Runs that are sorted by key would remove that, but a range of skewed keys has no bound on its memory.

A sink that keeps up sends one request when a task starts, and writes no byte; `CombinedRunsTest` and `RunsModelIT` assert that. In an outage of 26M narrow rows over 2.5M keys, snapshots wrote 505 MB to all nodes, beside the log's 1,140 MB.

## Open

- A backlog without runs, such as a new sink's, has lost the [pipelined passes](pipelined-catch-up.md), and writes snapshots while it is read. That was not timed, nor was an upsert whose vnode needs windows.
- Passing new sections through Raft, into a cache on each member that no snapshot has, would keep runs across a change of leader. It was built in 150 lines, and is not on main: its entries shift the simulator's random draws, and two seeds then break invariants of other mechanisms. In `external-blob-node-fault`, a writer with 10% packet loss opened 8 blobs in a minute against a bound of 7, in one of 260 seeds. In `small-disks`, `BlobBalancer` moved nothing to an added node, probably because a second job's short-lived blobs kept filling it.
- `RepeatEstimator` still stops at keys of about 30 times the memory, although runs could go further.
