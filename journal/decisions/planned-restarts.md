# Planned restarts, a larger group and stalled links

All times are longest checkpoints in ms, on one 32-core machine that other work kept at a load average of 45 to 340. Each coordinator was pinned to one core and had its own network namespace.

## The guarded stop

A rolling restart once stopped checkpoints for 11.6 s, because a second member stopped while the first was catching up. `StopGuard` queries the peers first. Its timeout is 15 s and not longer, because installed service files kill the process after 20 s, and a killed member leaves no departure. A stop of the whole group does not wait.

## New addresses

The cause was the JVM's cache of lookups: 30 s, and 10 s for a failure. Nodes now use 1 s for both. A library must not change that setting of its host, so Flink and embedded writers keep their JVM's. Netty's DNS resolver would cover them, but it bypasses the system's name service, and was not built.

These runs had 4 blob nodes, 2 workers and 200 rows/s. The coordinators' cores were shared with other work, and the builds alternated. In each completed run, the table had as many distinct rows as were saved.

| | `8f9e56d6` | With these changes |
|---|---|---|
| Rolling restart | 187, 4,444, 329 | 623, 176, 1,097 |
| With new addresses | 10,123, 2,276, 4,343 | no result, 143, 1,958 |
| Upgrade and finalization | | 299 |

The run without a result had no answering leader for over 5 s before its first restart, while the load average rose past 250. The runs above 1 s were not analysed, and need a repeat on an idle machine.

## On a quiet machine

At `68a62a28`, with one core for each coordinator and a load average of 6 to 10, the longest checkpoint of a light job was 136 and 165 ms in a rolling restart, 134 and 198 ms with new addresses, and 59 ms in both upgrades from 0.3.0. The three kinds ran side by side on separate cores. The release was not run beside them.

## A global writer restart

With 400 Kafka partitions, 400 actors, 2 workers and an idle topic, a worker's restart cost 166, 260 and 202, and its kill 601 and 797. Restarting only the affected ranges was therefore not built.

## From three members to five

Ratis reads the members from configuration entries in its log. A snapshot would drop them, but a stopped member cannot know whether its last entries are committed. `GroupConverter` rewrites those entries and keeps each term and index. The ordinary join rule does the rest. Following the runbook on real processes showed that `cluster configure` refused the longer list; it now takes `--add-coordinators`.

## A degraded leader

120 lightweight workers, 111 lightweight blob nodes and 400 actors. The faults were not aligned with a barrier, so a low figure can hide up to a second.

| Leader | Before | With `isLinkStalled` |
|---|---|---|
| Killed | 912 | 224 |
| Frozen | 892 | 587 |
| Cut off | 999 | 79 |
| Beside busy loops | 932 (24 loops) | 516, 66 (10 loops) |
| Killed with a third of the nodes | 250 | 577 |
| Link of 1 Mbit/s with a queue of 400 ms | 2,966 | 1,808, 1,322, 1,028 |

Only the last row should depend on the change. The throttled leader took over a second to decide, and its resignation took 680 ms more to arrive. The followers now nominate a successor by themselves. In the second column the lightweight blob nodes also sent their inventory at once, as real ones do, which accounts for up to 500 ms of the gain.

A pure delay was not rehearsed at this size, because the kernel has no `netem`, and neither was a slow disk. A busy leader still ignores network and processor delays in its first 20 s.
