# Blob nodes serve tail reads from memory

## Problem

Blobs are written with `O_DIRECT`, so nothing fresh is in the page cache. Each tail read opened the file and read it on another thread. A slow disk therefore delays reads of rows that it has just stored. [At full size](../measurements/time-table-0.5.0.md), a blob node read 6.0 MB/s from its disk to send 0.7. Blaming tail reads for that was a wrong guess: the reads [stayed](../measurements/time-table-writer-groups.md), and fit the scrub's rate.

## Options

| Option | Outcome |
|---|---|
| Keep the received buffers | Not built. They are slices of the transport's larger buffers, whose release drives its flow control. |
| An array for each append | Not built. At 100 MB/s the collector would copy every array that survives for a second. |
| **A ring of 64 MiB on the heap** | Chosen. It costs one copy, and no garbage. |

Only tail reads use it, so historical reads, repair and the scrub still find damage on the disk. A node that takes over about 50 MB/s at a 1 s interval overwrites part of an epoch before it is read; those reads go to the disk as before.

## Gain by itself

`bench --rate 200000 --actors 40 --checkpoint-interval 100ms --warm-up 30s --duration 15s --retention 0s`, alternately, on six cores of a busy machine. Its speed changed by half during the series, so the workers, which this change does not affect, are the control.

| | Without | With |
|---|---|---|
| Blob nodes, core-seconds | 10.3; 9.05; 5.73 | 7.50; 5.52; 5.35 |
| The same, as a share of the workers' time | 0.45; 0.45; 0.43 | 0.38; 0.39; 0.37 |

## What failed

The simulator's scenarios with production settings inherited the 64 MiB for each node, and 32 parallel seeds exhausted the tests' heap. They now keep 256 KiB.
