# Blob disk path

Goal: the least CPU per byte, kernel time included, and a short `fdatasync` tail, also during historical reads and deletions.

All runs are from a 32-core virtual machine with ext4 (no journal, `discard`) on virtio. Other builds shared it, at a load
average of 2 for the first table and 10 to 70 afterwards, so later latencies are noisy. Candidates ran alternately, and every
run is listed. The three harnesses (C, Java, Python) were throwaway and are not in the repository.

## 1. System calls alone

One C thread, append + `fdatasync`, sizes 100 bytes short of the heading unless aligned. CPU in ns per byte; p50 in ms is the range of three runs.

| Candidate | 4 KiB | 64 KiB | 256 KiB | 4 MiB | p50, 256 KiB | p50, 4 MiB |
|---|---|---|---|---|---|---|
| Buffered | 48, 48, 47 | 7.4, 3.6, 3.3 | 4.9, 1.2, 1.1 | 3.5, 2.3, 2.5 | 0.57-1.57 | 11-19 |
| Buffered, `fallocate` | 37, 37, 41 | 6.5, 2.9, 2.9 | 1.7, 0.93, 1.0 | 0.66, 0.37, 0.46 | 0.49-0.52 | 2.3-2.8 |
| **Direct, copy to a staging buffer** | 33, 24, 26 | 1.6, 2.0, 1.9 | 0.39, 0.52, 0.49 | 0.13, 0.18, 0.24 | 0.28-0.36 | 1.7-2.6 |
| Direct, aligned by the writer, no copy | 33, 23, 27 | 1.6, 1.8, 2.4 | 0.38, 0.43, 0.37 | 0.06, 0.06, 0.06 | 0.28-0.33 | 1.3-2.3 |
| Direct, `fallocate` | 27, 22, 25 | 1.6, 1.6, 1.8 | 0.52, 0.53, 0.44 | 0.24, 0.17, 0.26 | 0.31-0.37 | 2.3-3.3 |
| Direct, `O_DSYNC` | 33, 36, 41 | 1.7, 2.3, 1.9 | 0.48, 0.51, 0.47 | 0.21, 0.22, 0.25 | 0.32-0.36 | 2.3-3.0 |
| Direct, file zeroed first (cost included) | 14, 9, 13 | 0.81, 1.1, 1.1 | 0.34, 0.39, 0.35 | 0.23, 0.24, 0.28 | 0.19-0.24 | 1.6-2.2 |

- A durable append costs about 110 microseconds of CPU whatever its size, so the size of appends matters most. The writer sends 1 MiB.
- `fallocate` and `O_DSYNC` gain nothing with direct I/O. Zeroing saves 0.1 ms and doubles the bytes written, which a 200 MB/s disk cannot afford.
- Alignment by the writer saves up to 0.18 ns per byte, but only if the transport also receives into aligned memory. Not built.
  The node pads the last block with zeros and rewrites it, so the stored format has no padding and the writer has no duty.

### A shared write-ahead file

The harness of commit 7b0e533 lets several blobs append at the same moment, as at a barrier. They either sync their own files, or share
one write and one sync and fill their own files afterwards in pieces of 1 MiB. Three alternating runs of 64 barriers, at a load of 25.

| Blobs x append | Own files: p50, ms | CPU, ns a byte | Shared file: p50, ms | CPU, ns a byte |
|---|---|---|---|---|
| 3 x 64 KiB | 1.3-1.9 | 6.2-7.3 | 1.2-1.3 | 4.2-5.3 |
| 3 x 1 MiB | 3.3-4.3 | 0.61-0.64 | 3.7-4.3 | 0.95-1.01 |
| 27 x 16 KiB | 2.8-3.0 | 14-15 | 1.9-2.0 | 6.9-7.6 |
| 27 x 128 KiB | 5.2-5.9 | 2.1-2.2 | 4.9-5.9 | 1.4 |

A node of the full-scale cluster has about 3 open blobs and gets most of its bytes in large appends, where the shared file costs half as much CPU
again and gains nothing. It saves a millisecond with many tiny appends. That does not pay for writing every byte twice, for a replay at start-up,
or for reads that must look in two places.

## 2. Direct or buffered, in the node

A node process with TLS and 4 closed-loop writers; CPU of all its threads but the compilers, in ns per byte.

| Append | Direct | Buffered |
|---|---|---|
| 32 KiB | 9.8 | 12.6 |
| 256 KiB | 2.15 | 3.06 |
| 1 MB | 1.35, 1.06, 1.52 | 1.28, 1.35, 1.46 |
| 1 MiB | 1.29 | 1.44 |
| 1.3 MB | 1.50, 1.74, 1.41 | 1.82, 1.84, 2.49 |
| 4 MiB | 1.39 | 1.65 |

I expected the 2x of section 1. TLS, sockets and thread wake-ups hide much of it, and at 1 MB buffered I/O was level on CPU and had the
higher throughput in two runs of three. This harness deletes blobs at once, which probably lets the page cache reuse warm pages. The whole system decided:
`epochlog bench --rate 1000000 --warm-up 8s --duration 6s --outage 8s --drop-page-cache`, with `O_DIRECT` made to fail for the buffered runs.

| | Direct | Buffered |
|---|---|---|
| Blob nodes' CPU, microseconds per row | 0.77, 0.84, 0.81 | 1.07, 1.31, 1.36 |
| Checkpoint p50 when healthy, ms | 54, 30, 38 | 34, 25, 35 |

**Direct I/O stays**, for about a third less CPU. Its checkpoint latency was no better in these runs of 6 checkpoints each; that needs a quiet machine.
Both figures are far above the floor of 0.03-0.2 microseconds for the disk. These short runs include JIT compilation, which was not separated.

## 3. Group commit

256 KiB appends: 2.15 ns per byte and 519 MB/s with one in flight for each blob; 1.34 and 912 MB/s with eight. One run each.

## 4. Deletion

A 512 MiB file is deleted beside a 64 KiB appender.

| | Longest append, ms | Deletion, ms |
|---|---|---|
| No deletion | 6.0, 5.8, 1.3, 0.8 | |
| `unlink` | 63, 53, 37, 39 | 73-111 |
| `unlink`, then truncate by 16 MiB | 14, 12, 15, 13 | 128-141 |
| **`unlink`, then truncate by 4 MiB** | 6.4, 6.1, 3.8, 5.5 | 146-180 |

A separate deletion thread is not enough, because the stall is below the process.

## 5. Appends during historical reads

256 KiB appends about every 10 ms, beside 16 readers of 1 MiB. No read is cached.

| Policy | Append p50, ms | Append p99, ms | Reads, MB/s |
|---|---|---|---|
| No readers | 4.5, 4.1, 3.9 | 15, 7.2, 7.3 | |
| Two reads at once | 5.8, 6.2, 5.6 | 17, 16, 17 | 991, 919, 981 |
| One while an append is pending | 7.2, 6.3, 6.1 | 17, 19, 16 | 717, 822, 1034 |
| None while an append is pending | 5.9, 5.9, 7.0 | 16, 16, 17 | 941, 771, 776 |
| Always one | 3.3, 4.0, 4.4 | 6.4, 13, 13 | 834, 747, 823 |
| **Up to four within 1 MiB**, readers of 128 KiB, measured later | 3.0, 3.3, 2.4 | 5.1, 25, 4.7 | 886, 671, 983 |

Wrong guess: I first throttled reads while an append was pending. That gains nothing, because the append waits behind reads that had already
started. The limit on bytes in flight is "always one" for large reads, and keeps small reads parallel.

400 readers of 4 MiB with 64 MB of appends in flight ran within 512 MiB of direct memory (573 MB resident). Reads that waited 2 s got `OVERLOADED`.

## 6. Tail cache

Commit 10dcf7e kept received buffers for tail reads. With 64 MiB, reads 20 ms after the append and one append in three read, the node's CPU fell
from 3.11, 2.78, 2.03 to 2.09, 2.53, 1.66 ns per appended byte, and the read p50 from 15, 11, 5.1 to 6.0, 4.7, 2.7 ms.

Removed all the same. Readers come after the checkpoint, so the cache must hold a second of the node's ingest. By calculation 64 MiB gives 16% hits at
400 MB/s, and at rates where it gives 100% the node is nearly idle. Cached buffers also escaped the memory limit of reads.

## 7. Staging buffers, and what is left

- 2 MiB buffers instead of 1 MiB, 1.3 MB appends: 1.92, 1.87, 1.62 against 1.50, 1.74, 1.41 ns per byte. No gain.
- Huge pages (`madvise`), 1 MB appends: 1.26, 1.26, 1.26 against 1.15, 1.36, 1.30. No gain. With 2 MiB buffers and 1.3 MB appends: 1.41, 1.44, 1.40
  against 1.60, 1.71, 1.72. Not adopted, because it needs a native call and up to four times the buffer memory, but worth a second look.
- In a profile of 1 MiB appends, the JVM's stubs (presumably the staging copy) took 15%, scheduler wake-ups 13%, TLS 9% and page pinning 5%.
  The next steps are receiving into aligned buffers, and a second event loop for read connections.
- `sendfile` was not tried: connections use TLS in user space.
