# Warming up a new worker

## Problem

A move onto new JVMs paused checkpoints for 1,432 ms on one-core machines, against a target of 500 ms. The first checkpoint waited for class loading and interpreted code.

## Options

One job of 16,667 rows/s moved from its only worker to a new JVM that was pinned to one core. The figure is the longest checkpoint of each of three moves. The machine was shared, with a load average near 30, and the variants ran one after the other.

| Variant | Longest checkpoint, ms |
|---|---|
| The release: no warm-up, and the move takes two steps | 301, 223, 236 |
| A probe reads the job's source, encodes and decodes its rows, and uploads padding | 346, 228, 335 |
| A real writer runs for 2 s against an endpoint that answers for the coordinator and turns appends into padding | 38, 28, 61 |

The guess that the code for each row dominates was wrong: warming only that gained nothing. What the real writer adds is the code that runs once for each generation or cut, such as the scheduler, the uploader, the index and their messages.

The real writer was chosen. It delays the new worker's first actors by about 3.5 s, during which the old workers keep them, even if they are draining. The read side is not warmed, beyond creating the sink and connecting to it, because no checkpoint waits for it.
