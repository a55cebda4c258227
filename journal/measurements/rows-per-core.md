# Rows per core-second

## Problem

`epochlog bench --actors 400 --rate max --plaintext` took about 1,100 ns of CPU a row over all
processes at the tag `baseline`. The goal is three times Kafka's rows per core-second, with TLS
costing at most 20%.

## Method

Two kinds of 32-core virtual machine, which are not comparable:

- **Quiet**: Zen 3 without AVX-512, running nothing else. Runs have 15 s of warm-up and a window of
  20 s. Each series of runs got a new machine. The rate stops at 6 to 7 million rows/s with about 7 cores
  busy, presumably at the one disk (1.4 GB/s written and 0.5 read).
- **Shared**: Zen 5 with AVX-512, at a load of 20 to 160. Only CPU time per row means anything there,
  and it varies by 50% with what the other hardware thread does.

Time by thread is from `/proc/PID/task/*/schedstat`, and stacks are from async-profiler. Row loops
were timed in a one-thread harness on polls of about 2,000 rows (the minimum over several seconds),
and the transport with two loops in one process. **Unless a range is given, a figure is one run.**

## Result

Quiet machine, in ns a row. The `baseline` run and the others are from different series.

| | Rows per core-second | Actors | Lanes | Blob loop | Writer and reader loops | Disk threads | Coordinators | Compilers |
|---|---|---|---|---|---|---|---|---|
| `baseline`, saturated | 915k | 358 | 110 | 154 | 155 | 153 | 48 | 152 |
| Now, saturated | 1,054k | 294 | 131 | 146 | 166 | 128 | 32 | 56 |
| Now, saturated, all polls on their own threads | 1,116k | 306 | 119 | 132 | 153 | 121 | 27 | 53 |
| Now, saturated, TLS | 947k | 269 | 122 | 240 | 251 | 124 | 34 | 63 |
| Now, 2M rows/s, with a profiler for 5 s | 818k | 295 | 158 | 175 | 179 | 129 | 69 | 165 |

During the 1,054k run the machine waited 20 s for its host's processors, against 1 to 3 s in the
others. TLS costs 10 to 15% of the rows per core-second. Rows take 70.6 bytes, as before, and no
process exceeded 600 MiB resident. Three earlier runs of `baseline` gave 835k to 911k at saturation.

**The gain is about 20%, far from the 1.5 to 2.5 million that was the aim.** Most of it is fixed cost.

## Changes that stayed

| Change | Gain alone | Cost |
|---|---|---|
| `RecyclingAllocator`. Netty's adaptive allocator does not pool buffers over 1 MiB, so nearly every append and read mapped, zeroed and unmapped its memory | Shared: blob loop 209 to 149 ns a row, disk reads 64 to 45, reader loop 72 to 55 | Up to 128 MiB of direct memory stays allocated for each allocator |
| Generator: arithmetic in loops of its own over reused arrays, which C2 vectorizes. The rows' digests are unchanged | `card_event` 77 to 35 ns (97 to 54 with AVX2), `tiny` 17 to 4, `features_1k` 1,007 to 309, `incompressible` 38 to 21 | Kafka's side gains as much |
| Generator: text without strings | `json_event` 257 to 166 ns, and no allocation per row | |
| `LaneBounds` searches for outliers, because the minimum and maximum vectorize only with AVX-512 | Encoding with AVX2: 100 to 74 ns | With AVX-512: 63 to 69 ns |
| `SO_RCVLOWAT` while a large fragment arrives. On loopback the sender pays for each wake-up | Sender 0.355 to 0.283 ns a byte; receiver unchanged | Two more system calls a fragment. Each tick resets it, so that a slow link still shows life |
| Staging buffers of one 2 MiB huge page. With 1 MiB, each append took two writes | Quiet, together with the allocator: append threads 78 to 57 ns | Twice the staging memory, and a native call |
| Inlining limits for C2 | Shared, 1M rows/s, seconds 14 to 28: compiler threads 962 to 429 and 380 ns a row. Row loops unchanged for three shapes | Deep per-row call chains, as in parsers, may be slower; not measured |
| `BulkTlsHandler` | Send 0.739 to 0.704 and receive 0.551 to 0.480 ns a byte. Quiet, with C2 in blob nodes again: blob loop 315 to 240 ns a row, writer 207 to 170, reader 106 to 81 | Code of our own around the TLS engine |
| A short burst of polls stays on one thread | Quiet: actor threads 347 to 295 ns a row at 2M rows/s, 306 to 294 at saturation. The total did not move beyond noise | A second thread starts 4 ms later. Cuts and flushes are exempt |
| The pool wakes its last idle thread; leak sampling off; truncations at most every 250 ms | Not measured alone. Coordinators without their compilers: 39 to 25-32 ns a row | Truncation is up to 200 ms later |
| Deletion truncates at block boundaries | Deletion thread 9-11 to 4-5 ns a row | |

## What failed

- **C1 only for blob nodes and coordinators, and thresholds for C2 30 times higher in workers**
  (commit 1650a65). The compilers fell from 129 to 16 ns a row, but the three event loops rose from 265
  to 343 (that run also had a profiler attached for 5 s): 991k rows per core-second against 1,024k.
  At 2M rows/s it gave 847k, about what the inlining limits give, and it would stay slow for good.
- **Smaller C1 inlining and 4 times the C2 thresholds** on top of the limits: compilers 380 to 257 ns,
  loops 522 to 616.
- **A dictionary without branches** (first row of each slot, in a backward pass): 67 to 64 ns, within
  noise, for 0.2 bytes a row more. Not committed.
- **`SslHandler.setWrapDataSize(0)`**: 0.773 to 0.762 ns a byte. **Fragments of 128 KiB** under TLS, to
  stay in the L2 cache: 0.704 to 0.765.
- **Appends of 2 MiB while four are in flight**: 1,040k against 1,043k on the shared machine.
- **Huge pages for the heap**: 1,122k against 1,054k and 1,116k on the quiet machine. With
  `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` as well, 1,184k against 1,043k on the shared one, at a rate
  15% higher. Three alternating runs on a quiet machine did not confirm that: 1,027k, 1,061k and 1,159k with
  both settings, against 1,109k, 1,225k and 1,000k without. With TLS they gave 974k, 984k and 941k against 917k,
  945k and 791k. A gain of about 5% for TLS alone is within the spread of the plaintext runs, so the default stays.
- **No `rep movsb` in glibc's `memmove`** (`x86_rep_movsb_threshold`). BoringSSL copies each record into and out of
  its own buffer, which is 5% of all samples with TLS. The blob loop's part of that fell only from 2.8 to 2.4%.

Wrong guesses: that gains in the one-thread harness would carry over in full (the generator fell by
42 ns there, and actor threads by 32 to 46 of 358 on the quiet machine); that the quiet machine had
the same processor; that compilation ends with the warm-up.

## Other loads

Quiet, 8 s of warm-up and 8 s measured, so compilation weighs more:

| Load | Result |
|---|---|
| `--distribution hot_key --rate max` | 957k rows per core-second at 5.1M rows/s |
| `--shape wide --row-bytes 4MiB --rate max` | 204 rows/s (856 MB/s) at 50 ms of CPU a row, 68% of it in actors and lanes, mostly zstd. A worker peaked at 982 MiB resident. **CPU, not network or disk, is the cost of wide text** |
| `--rate 1000`, TLS | 1.05 cores for 10 processes, of which 0.44 is compilation and 0.17 the coordinators |

One run of 4 MiB rows at 60 a second failed the gate on the shared machine, at a load of about 80
beside a simulation. At 40 a second and a load of 30, this version and `baseline` both passed.

At saturation on the shared machine (load 60 to 80, 6 s measured), in rows per core-second: `tiny`
8.8M, `features_1k` 80k, `incompressible` 595k, and `json_event` 360k and 421k against 247k for
`baseline`. The `json_event` runs were short of CPU, and their median checkpoints took 806 and 681 ms
against 317; the cause is not known. The worst gap is text, where zstd dominates. In the harness:

| Shape, ns a row on Zen 5 | Generate | Encode | Decode | Digest |
|---|---|---|---|---|
| `card_event` | 30 | 69 | 27 | 9 |
| `tiny` | 4 | 7 | 3 | 3 |
| `features_1k` | 289 | 537 | 230 | 42 |
| `json_event` | 166 | 385 | 122 | 46 |
| `incompressible` | 21 | 41 | 10 | 11 |

## Allocation

Allocation samples of every 256 KiB over 10 s, with TLS, one run each. Workers and blob nodes together allocated 14.7 MB/s at
500,000 rows/s and 17.4 MB/s at 2M. The difference is 1.8 bytes for each further row, and the smallest object has 16. The rest is
for each block, message and checkpoint; the largest part, a tenth, is the parsing of cut indexes.

## What TLS costs

Shared machine, at saturation, in ns a row: blob loop 128 to 227, writer loop 103 to 169, reader loop 47 to 73. A stored byte is
encrypted and decrypted four times each. Of the 190 ns, about 90 are in the TLS library, mostly AES-GCM, and 55 in its copies. Removing the
copies needs a record layer of our own on exported keys, which is not worth the risk of getting cryptography wrong.

## Roofline, and what is left

On the quiet machine, from profiles, in ns a row: generating, encoding, decoding and hashing take
about 350; the kernel's socket copies 90; CRC32C 50, at about 9 GB/s over six passes; staging copies
40. That is 530, or 1.9M rows per core-second for this design on that processor. The rest is TCP,
wake-ups, system calls and Java code for each message (about 250), the coordinators and the compilers.

Not built, with the estimated gain:

- Direct I/O straight from and into network buffers (40 ns). The payload must lie at the file offset
  modulo 4 KiB, in huge pages.
- Ordering an append's blocks by vnode, so that a lane's reads merge (15 ns).
- Dropping the decoder's second CRC (11 ns). It stays, because it would expose a buffer that was
  recycled too early.
- Serving tail reads from the writer's memory (about 130 ns). It needs 1 to 2 s of ingest in each
  worker, and couples the two sides.
- An ahead-of-time cache with method profiles; kernel TLS, which these kernels lack; lz4 for wide text.
