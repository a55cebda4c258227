# Keyed PostgreSQL writes from sorted arrays

## Problem

PostgreSQL took half of a pipeline's CPU time. Each write was copied to a temporary table, sorted there and merged, and a sink that checks key order for `last` always took the slowest merge.
The target was half of release 0.3.0's time for each changed key. **It was missed: the gain is 10 to 30%.**

## Decision

`ArrayWriter` sorts distinct keys in the worker, updates from binary arrays, and inserts the keys that it has not found. Any refusal rolls back to a savepoint and repeats
the rows with the staged write, so dead letters, overflow and concurrent inserts keep their one implementation. Created tables of aggregates get fillfactor 45.

## Each change by itself

All runs shared a busy 32-core machine. The same release took 7,850 and 12,100 ns an hour apart, so only adjacent runs compare.
These four ran at the same time: `bench --mode increment`, 1M Zipf keys, 60,000 rows/s, three seeds, every row verified.

| Server ns for each changed key | Fillfactor 100 | Fillfactor 45 |
|---|---|---|
| Release 0.3.0 | 9,600, 10,825, 12,932 | 9,513, 9,550, 13,745 |
| Arrays, with the other changes of 0.4.0 | 7,753, 9,917, 10,591 | 6,741, 9,491, 11,717 |

Freshness p99 was 1,082, 1,155 and 1,694 ms before, and 1,098, 1,158 and 1,492 ms after. Two alternating pairs on four reserved cores, with 2M keys, gave 7,846 and 7,870 ns before, and 7,005 and 7,314 after.

| Seconds to catch up 10M rows over 1M keys, at a load average of up to 139 | Fillfactor 100 | Fillfactor 45 |
|---|---|---|
| Release 0.3.0 | 1.92, 3.95, 3.91 | 1.61, 2.13, 2.23 |
| Arrays, with the other changes of 0.4.0 | 2.07, 2.29, 3.05 | 1.66, 2.41, 2.23 |

The fillfactor alone explains that gain. On four reserved cores, 25M rows over 3M keys took 9.3 and 12.6 s before, and 5.8, 9.4 and 8.4 s after.

## Costs elsewhere

One connection wrote combined changes to a user's table with fillfactor 100. The figures are server ns for each key, as medians of three alternating runs that varied by up to 40%, and more in small commits.

| Case | Staged | Arrays |
|---|---|---|
| `increment`, existing keys; new keys | 7,889; 7,580 | 7,370; 4,078 |
| `upsert`, existing keys; new keys | 7,196; 5,488 | 6,687; 4,640 |
| `upsert`, 16 columns | 9,127; 6,844 | 9,179; 7,533 |
| `increment`, 61 columns | 19,638; 18,928 | 20,078; 18,189 |
| `upsert`, 101 columns, one run | 17,577; 15,324 | 22,994; 29,546 |
| Commits of 5 rows: `increment`; `upsert` | 324,000; 151,000 | 176,000; 110,000 |

So upserts above 16 columns and aggregates above 64 stay staged. Fillfactor 45 raised a heap of 2M keys from 142 to 256 MB, which is wasted if keys never repeat.
Tables of `upsert` keep the default for that reason.

## What did not help

The statements ran once each, interleaved, in a bare client on 2M keys in random heap order.

| Option | Result |
|---|---|
| Two connections instead of eight | 8,974 against 8,208 ns, and freshness p99 1,509 against 1,226 ms, in single runs. The number of connections was left alone. |
| `ON CONFLICT` from arrays | 8,910 against 8,143 ns. It also evaluates the defaults of existing keys. |
| A lookup of each `ctid`, and an update by it | 9,311 against 8,143 ns. It is used below 10,000 estimated rows, where the planner could scan the table for each key. |
| Fillfactor 70, 85, 100 | 8,678, 8,727, 8,531 against 8,143 ns |
| Loading at fillfactor 45 and updating at 100, to prune less often | 6,616 against 5,779 ns |
| Planning every statement | Made commits of 5 upserts slower than staging, 205,000 against 150,000 ns a key. |

## What remains

The server's profile is now about 30% index search and 18% page pruning; unnesting the arrays is 1.5%. The earlier prototype had halved the time on 125,000 keys, which probably fitted the processor's cache.

With known `ctid`s in heap order, a bare update took 3,161 against 5,779 ns. That was [the next step](postgres-row-ids.md). It needs a cache of about 8 bytes a key within the worker's memory limit, and it changes the lock order between jobs.
Partitioned tables and tables with triggers or foreign keys are still staged.

## Wrong guesses

- The first comparison, 7,858 against 12,098 ns, was 45 minutes apart, and mostly showed the machine's load.
- The driver was suspected of confusing array types with shadowed names. The check for that refused a valid type, and the driver turned out to qualify such names.
