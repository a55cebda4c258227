# JVM options by machine size

The problem: the published run on small machines added seven JVM options that users did not get. On one core
the JVM picks the serial collector, which paused a worker for 35 to 75 ms ([measured earlier](../measurements/checkpoint-tail-at-scale.md)).

| Option | Result |
|---|---|
| Document the options | The state before. Figures and defaults differed. |
| Give every node the options | Not built. `cluster up` starts ten nodes on one machine, and a resident heap for each takes 10 GiB. ZGC left the tail on 32 cores [as it was](../measurements/checkpoint-latency.md). |
| Let the node start a second JVM with computed options | Not built: the pid would not be the JVM's own. |
| The launcher reads the cores and the memory, including a container's limits | Chosen. |

The JVM refuses two collectors, and an initial heap above the maximum. So a collector or a heap size in
`EPOCHLOG_JAVA_OPTS` turns the matching defaults off; otherwise existing deployments would not start.

The runs in [degraded machines at scale](../measurements/degraded-machines-at-scale.md) used these defaults and nothing else.
The options were not measured one by one, and the single checkpoint of 1.3 s that the earlier defaults once gave
is still unexplained. Only cgroup version 2 limits at the root of the container's hierarchy are read.
