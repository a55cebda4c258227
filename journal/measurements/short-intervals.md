# What a 50 ms interval costs

`bench --rate 1000000 --checkpoint-interval 50ms --warm-up 30s --duration 12s`, with 400 actors and the digest sink, ran three times at `9da30c67` on an idle 32-core machine. Freshness p99 was 104, 99 and 94 ms, against a target of 100. A row cost 4,188, 3,707 and 3,573 ns.

One profile of each interval, on eight cores and without retention, gave these milliseconds of CPU time a second:

| Part | 1 s | 50 ms |
|---|---|---|
| The digest sink's SQLite commits, of one row for each vnode | 30 | 425 |
| Encoding | 154 | 313 |
| Generating | 105 | 210 |
| Decoding and hashing | 94 | 204 |
| The writers' loop | 171 | 338 |
| The readers' loop, of which parsing indexes takes 61 at 50 ms | 90 | 286 |
| Coordinators | 169 | 539 |
| Blob nodes | 430 | 633 |
| All, with the compilers | 1,437 | 3,198 |

That is 2.2 times, against a target of 1.25. Each actor's block has only about 125 rows, and a block shared by adjacent actors would cost every sink task the decoding of its neighbors' rows.

## At 2M rows/s, against release 0.3.0

Three alternating runs with 35 s of warm-up and 12 s measured, on the same idle machine:

| | Rows per core-second | Freshness p99, ms | Longest checkpoint, ms |
|---|---|---|---|
| 0.3.0 | 722k, 591k, 628k | 1,199, 2,230, 1,187 | 23, 610, 23 |
| `9da30c67` | 673k, 602k, 588k | 1,297, 2,353, 1,338 | 25, 530, 32 |

Freshness was worse in every pair. On another machine, two rounds of 6 s did not reproduce that: 713k and 655k for the release, and 652k and 675k now, with a p99 of 1,154 to 1,180 ms. Without `SharedFrames` those rounds reached 791k and 787k, and without adjacent sink tasks 745k and 740k. But only changing the benchmark's own poll interval gave 760k and 739k, and the order of the variants was fixed, so the cause is not established.

Three later pairs, on eight reserved cores without retention, show no regression. The release reached 1,070k, 902k and 779k rows per core-second, with a freshness p99 of 1,147, 1,173 and 1,211 ms. `2bd59985` reached 953k, 882k and 903k, with 1,176, 1,185 and 1,206 ms. In a profile, `SharedFrames` and all that it calls take 25 of 2,180 ms a second, so it stays.

## Attempts at 50 ms

| Change | Result | Kept |
|---|---|---|
| `ParsedIndexes`: a worker parses each tail index once, instead of once in each sink task | 77 to 18 ms a second of about 2,300, in one profile each with Valkey and PostgreSQL sinks. It holds about 1 MiB. | Yes |
| Three digest connections instead of twelve (`96ea9333`) | No gain in CPU time or median freshness in six alternating pairs. The p99 was 130, 126, 86, 199, 132 and 96 ms against 154, 155, 263, 180, 141 and 124, but it followed the checkpoint's p99 on a shared disk. | No |
| Fewer type checks in SQLite's sums | 1.5 to 1.27 µs a row in a bare client, which would be under 1% of the run | No |

I had expected the turns at SQLite's lock to dominate the way from the commit to the sink. In eleven of the twelve runs, freshness p99 was the checkpoint's p99 plus 66 to 93 ms, of which the interval is 50 and the early flush up to 12.5.

No part of the profile is large enough to reach 1.25 times. Each checkpoint carries counts and offsets for 4,096 vnodes through the index, the Raft entry and the digest table. Untried: a larger initial heap, since a worker pauses for 2 to 10 ms about once a second.
