# The CPU cost of fetching from Kafka

## Problem

A row from Kafka JSON cost about 10,000 ns over all processes in the release, of which the fetch threads took 1,300. Once the parser is fast, that part matters.

All figures are CPU nanoseconds for each record of 647 bytes, from three alternating runs on a busy 32-core machine (load average 45 to 80). The job read 3M lz4 records into a digest sink, with one worker, after one such job as a warm-up.

## Floor

`perf` divided the fetch threads' 1,000 ns into: lz4 300, array copies 115, the kernel 180 (about half of it in thread switches), varints and streams about 130, checksums 25. Decompression, the checksum and the socket's copy give a floor of about 400 for lz4. zstd adds about 500 and snappy 800.

## Options

| Change, by itself | Before | After | Verdict |
|---|---|---|---|
| Wake the fetch thread for half of the buffer, not for each chunk of 256 KiB (fetch threads in the job) | 940, 980, 900 | 856, 813, 806 | Kept |
| `buffer_size: 2MiB`, so that chunks stay in the cache (same) | 856, 813, 806 | 1,066, 956, 993 | Worse |
| Parse headers from a 24 KiB window, in place of Kafka's streams (a scan without parsing) | 760, 610, 850 | 700, 720, 770 | Within the noise; removed |
| Also hand a full chunk's array over without a copy (same) | 700, 720, 770 | 730, 680, 790 | No gain; removed |

I expected the streams and the copy to matter most, and they did not. The release's fetch threads took 1,400, 1,313 and 1,313 in the same runs.

## The whole job

With the new parser, and after two warm-up jobs, all processes took 5,393, 4,873 and 5,223 against the release's 8,120, 8,650 and 8,760: 1.65 times the rows per core-second, short of the target of 2. The records imitate the benchmark row and are not that row. The fetch threads took 700 and the parsing and encoding threads 2,300. The coordinator and the blob nodes took about 1,200, at this job's low rate of two actors.
