# The Kafka baseline

## Problem

The performance targets are ratios to Kafka with transactions. A slow baseline would fake them, so `benchmarks/run-kafka` has to be the best Kafka that we can build, measured by the code that measures us.

All numbers below come from a shared 32-core machine at a load average of 40 to 165, with windows of 6 to 22 s and one run for each entry. They chose settings. They are not results: the same command gave 209k to 287k rows per core-second.

## What is shared, and what favours whom

The generator, digest, checker, window, CPU meter, latency history, gate and report are those of `epochlog bench`.

In Kafka's favour:

- No fsync by default. Write-back by kernel threads is not counted.
- Consumers commit nothing, while our digest sink commits to SQLite.
- No coordinator: a producer commits on its own clock, and the barrier has no travel time.
- One client process with a 6 GiB heap, and brokers with 2 GiB, all touched beforehand and on huge pages.
- Records have no key, no sequence and a constant timestamp. The value is 128 bytes plus the vnode and lengths.

Against it:

- Consumed segments must be deleted to fit the disk, and a broker syncs each segment that it rolls. With 400 partitions the segments are small.
- This virtual machine returns free pages to its host, which should make the page cache dearer to fill. That was not measured apart.

In a profile of the client process, our record codec was 1.7% to encode and at most 2.9% to decode; lz4 was 15%.

## Cost at saturation

6 producers, 3 consumers, one client process, 256 MiB segments. Rows per core-second:

| Batch size | lz4 | none | zstd |
|---|---|---|---|
| 256 KiB | 136k, 235k | | |
| 512 KiB | 209k, 230k, 287k | 271k | |
| 1 MiB | 219k, 266k | 258k, 301k | 158k |
| Stored bytes per row | 114 | 141 | 94.7 |

`none` won all three pairs of consecutive runs, since the leader decompresses each batch to validate it. It is the setting for the cost comparison. lz4 stays the default, because `none` stores 24% more. An earlier experiment with its own generator reached 382k and 105 bytes; this one has not reproduced that on the busy machine.

## 400 producers

| Change | Offered rows/s | Outcome |
|---|---|---|
| Three client processes, `retry.backoff.ms=10`, 4 MiB segments | 2M | 190k rows/s, checkpoints of 6 to 8 s, with a linger of 1 s or 100 ms |
| 64 MiB segments | 500k | 24 s behind, p50 1,947 ms; 6,091 warnings in one client's log |
| One client process, default backoff, and the broker waits out `CONCURRENT_TRANSACTIONS` | 500k | Passed: p50 227 ms, no warning |
| The same, with 8 MiB segments | 1M | 45 s behind |
| At most 12 producers send at once; 64 MiB segments; load average 43, not 99 | 1M | Caught up after 25 s: p50 115 ms, maximum 277 ms |
| The same, with 12 MiB segments; load average 59 to 94 | 2M | 1.75M rows/s on 10 cores, still 14 s behind: p50 269 ms, maximum 613 ms |
| The same, with an unfair semaphore (not kept); load average 109 | 2M | About 0.7M rows/s |

The short client backoff was a wrong guess. A producer's first send after a commit is refused until the commit's markers are written, and fast retries added load to the brokers that were late with the markers. `add.partitions.to.txn.retry.backoff.max.ms` keeps that wait inside the broker. The rows change several things at once, so the gain of each is not known. No run on this machine held 2M rows/s with 400 producers. If a quiet machine does not either, suspect the limit on senders (`SEND_PERMITS`) and the segment size before Kafka.

At a load of about 20 the same settings held 2M rows/s from the tenth second, with a median of 40 ms and a longest checkpoint of 185 ms in 20 s, during which
the kernel wrote back up to 2 GB/s. So the limit on senders was not the cause. With the log on tmpfs it held the rate for 301 s with a p99 of 97 ms, which is the figure that we compare with.

## Catch-up and fsync

At 500k rows/s with 12 producers and a cold backlog of 6 to 6.5 million rows, the catch-up took 0.8 s, or 5.1 s with `--read-quota 200MiB`. The longest checkpoint in it was 47 ms both times, so that backlog is too small to show whether a quota helps. With `--fsync` the same rate passed with a p50 of 85 ms, against 36 to 47 ms without.

## Commands

```sh
K=benchmarks/run-kafka
$K --rate max --warm-up 30s --duration 30s --compression none     # cost; also try --producers 6 --consumers 3
$K --producers 400 --batch-size 256KiB --warm-up 60s --duration 300s
$K --warm-up 30s --duration 10s --outage 20s --drop-page-cache    # and with --read-quota 1GiB
$K --compression zstd --rate 1000000 --warm-up 5s --duration 5s   # stored bytes
```

## A bug of the harness

The first producer slept after any short poll. The generator also returns a short poll after a full one, so half of the rate was offered, and a catch-up never ended. A producer now sleeps only when it has sent every row that the schedule has made due.
