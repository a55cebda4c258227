# Retention and rewind

## Problem

The log deleted a row as soon as every sink had committed it. A PostgreSQL standby that was promoted while 1.5 s behind held 996 of 1,197 rows, and the sink stopped even if the log still had the rest. The runbook's way out, `sink add` and `sink remove`, doubled rows. A warehouse often returns from an outage in exactly this way.

## When a row may go

| Option | Result |
|---|---|
| A fixed time after the commit | Fails the main case: a 20-minute outage outlasts any short timer, and the rows go just before they are needed. It is the planted fault `release-without-confirmation`, which the simulator catches within 30 seeds. |
| Wait for the standby's replay position | Needs `pg_monitor`, knowledge of which standby will be promoted, and works for one database. Not built. |
| A commit confirms the earlier ones | Wrong for a plug-in whose compare-and-set covers only the updated vnodes, and an idle lane never commits. Not built. |
| **Read the progress again, a retention after the commit** | Chosen. One `SELECT` of the progress row and one of two OIDs for each lane every 5 s. A plug-in without `readClaimedProgress` gets a new connection and a claim, with its prefetched frames kept. |

Time comes from a clock in the replicated state, which each leader advances by its own monotonic time. Wall clocks may jump in our fault model, and a jump forward would have released everything. A lane reports the clock value that it knew before it started its read, so no two clocks are ever compared.

## What a rewind returns to

A truncation point has an epoch, a sequence and a byte count, and the sink's progress has only the first two.

| Option | Result |
|---|---|
| Set the truncation points to the released ones | Simplest, since lanes already skip what the sink holds. But with days of retention, all of it would count toward the cap and be scanned. |
| Let the lane count the bytes from the indexes | Exact, with no state. It needs a second kind of scan, and gives `sink add` no position to start from. |
| **Marks: copies of the truncation points, thinned by age** | Chosen. A day of retention has fewer than 60 marks (`RetentionTest`). The cost is precision: a long retention lasts up to an eighth longer. |

The rewind is part of the claim. Every connection now reports what it found, and one pure class, `ClaimReview`, gives the verdict. The first draft compared in the lane. That fails for a lane whose own vnodes have no rows: it records a replaced table as the new truth, and the other lanes lose the evidence.

## When it is safe without an operator

Progress that went back proves nothing about the rows. Two sinks share `epochlog_progress` by default, so `pg_dump -t events -t epochlog_progress` takes the other sink's progress back too. A higher timeline of the same `system_identifier` is proof, because physical replication cannot split a transaction. The timeline is read from the name of the current WAL file: `pg_control_checkpoint()` reports the last checkpoint, which after a promotion can still be of the old timeline.

| Race | Rule | Planted fault |
|---|---|---|
| A shared progress table is restored | No rewind without a higher timeline or a command. If only one of the two tables has a new OID, not even with the command. | `rewind-whenever-behind`, `ignore-replaced-progress` |
| Lanes stay on the former primary | The timeline goes through Raft and ends the generation; a lower one is refused | `accept-lower-timeline`, `keep-lanes-after-failover` |
| A report from before the rewind arrives late | Every rewind has a new generation | `truncate-after-rewind` |
| A commit count repeats, and a frozen reader wakes | The same. The SQL compare-and-set also covers the sum of the sequences now. | `wake-reader-after-restore` |
| Rows that are committed again keep their first commit's time | Later marks are lowered with the rewind | `keep-marks-after-rewind` |
| A failover follows a restore that was already noticed | The contradiction is replicated, and those vnodes still need the command | (`ClaimReviewTest`) |

The OID rule also stops a sink whose table was swapped for a full copy, which is harmless. It cannot be told from a restore of the table alone, which loses rows silently, so it costs one `--trust-target`.

## A coordinated table's gap

The gap was first recorded only in the coordinator, which subtracted it from the row count that it expected of the table. One simulator seed in 60,000 (-13387) broke that: a commit that had been in flight since before the restore found the progress that it expected, and put rows of the gap into the table. A check of the table's epoch made the sink stop then, but only after the rows were there.

The gap is now a commit without files that moves the table's progress to the released position, by the same compare-and-set. Whichever of the two commits is second fails, and the coordinator stores nothing about gaps. The progress therefore counts rows that the table lacks. Iceberg compares that count with its live files when the ancestry has expired, so its marker carries the skipped rows too. Short disks now release all vnodes of a table or none, because a gap must end at one epoch.

## Short disks

The design keeps the default minute whatever happens. For an unthrottled job on small disks that would mean a few seconds of ingest and then a minute of none. So a sink that is healthy at that moment gives up its oldest retained rows too, with an event and a warning. A sink in an outage never does.

## Cost

`bench --rate max --warm-up 12s --duration 10s` with TLS on an idle 32-core machine, alternating with the release.

| | Thousand rows per core-second | Longest checkpoint, ms |
|---|---|---|
| Release | 815, 898, 800 | 231, 285, 321 |
| With the budgets and 60 s of retention | 767, 771, 732 | 500, 580, 798 |
| Release | 805, 837, 870 | 214, 311, 320 |
| With the budgets and no retention | 817, 824, 852 | 265, 403, 223 |

I expected the memory budget to be the cost, but the 6% goes with the retention. Its cause is not known. A run this short deletes nothing, so every write takes new disk blocks, and the first confirmations may also deoptimize the lanes' code.

## Wrong guesses

- I first confirmed only while rows were retained. In the simulator an idle sink that was restored from an older backup then showed no error, in 8 of the first 87 seeds. Idle lanes now read every 30 s.
- A finished job kept all its lanes for the minute, which would have exhausted a server's connections with a few short jobs. It now keeps one lane for each shard, connected only for each read.
- The disk budget gave a job whose input had ended no room to write, and took that for a shortage, so it released the job's last minute on nearly empty disks. `WarehouseFailoverIT` caught it once both parts ran together.
- A deposed leader could accept restored progress against its old truncation points. The verdict is now a linearizable read.
- `wake-reader-after-restore` was not caught in 5,000 seeds, because a late commit almost never arrives at the moment when its count repeats. The simulated sink now wakes failed commits at exactly that moment, and the fault is caught within 70 seeds.
- A failover first recorded the standby's OIDs as the new truth. With a paused sink, a restore of only the progress table and then a promotion doubled 4,999 of 20,000 rows, and one of only the table lost 5,500; `job wait` succeeded. The recorded OIDs now survive a failover, unless the standby lacks the progress.
- A lane knew only the timeline of its assignment, and a first generation has none. With a two-host URL it then retried a former primary for ever. Each verdict now carries the recorded store.
- An idle SQLite sink confirmed its rows through the open handle of a file that a restore had replaced, so the log released them. Each read now checks the file's identity, in an Iceberg catalog too.

## Left

A restore that keeps both OIDs (`TRUNCATE` and a data-only restore) of only the rows is invisible, because the owner may delete rows. Two standbys that are promoted from the same primary have the same timeline number; moving between them stops the sink, which then needs the command.

## Retention at saturation

On one idle 32-core machine, `bench --rate max` gave 1.9 to 4.5M rows/s, against 7.0 to 7.2M for the release. I guessed
that the health model had excluded workers. It had not: `7b0e2b1`, which has retention and no health model, gave 2.0 to 3.3M
beside 1.9 to 2.0M. In all six of those runs the disks held about 15 GiB, wrote 410 to 440 MB/s, and kept the processes waiting.
The release deletes each blob within seconds, so presumably it rewrites blocks that this virtual disk has already
allocated. Another machine ran the same code at 7.8M rows/s.

## A restore to before an order barrier

An audit restored an `upsert` table to before a topic's growth. A lane that had lost no commit wrote the later rows of
moved keys, and the rewind then overwrote them: 336 of 1,001 keys were right, without an error.

| Option | Result |
|---|---|
| Each claim reports the sum of the store's sequences, and waits while that is below the barrier's | All keys right after a restart of the database. Still 336 if the restore keeps the connections, because no lane claims again. |
| Also compare that sum before each commit, while a passed barrier is retained | Chosen: 1,001 in both cases. It costs one query for each such commit, which was not timed. |
| Require only that the sum never falls on one connection | Not built: an idle lane may not have seen the higher sum. |
| Stop a rewind if other vnodes are past the barrier | Not built: it needs each vnode's sequence at the barrier, and a rewind lowers positions only to marks, so it could stop falsely. |

The first version also checked the commit that skips an accepted gap, which could then never succeed. That commit is exempt.
