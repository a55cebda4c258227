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
