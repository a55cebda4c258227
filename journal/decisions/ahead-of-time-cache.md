# The JVM's ahead-of-time cache

## Problem

A restarted worker needed about 4 s until its first commit, mostly to load classes, and the database [waited](restart-of-all-workers.md). JDK 25 can start from a cache of linked classes and method profiles, but only from one that the same build of the JDK has written. So the archive cannot contain it.

## Options

Medians of three alternating starts of a lone node, until it is ready, on six cores of a busy machine.

| Cache | Size, MB | Worker, s | Verdict |
|---|---|---|---|
| None | | 1.26 to 1.31 | |
| Recorded by a real worker | 69 | 0.68 to 0.71 | Recording slows the first start, and only a clean exit writes it |
| All roles and the command line, trained in one JVM | 131 | 0.91 | Every process links all its classes. `job --help` took 0.96 s instead of 0.44. Training took 1.25 GB. |
| The same without linking | 111 | 0.94 | `job --help` took 0.49 s, so the command line keeps its [class data archive](command-start-up.md) |
| None, with the libraries initialized in parallel | | 0.78 | Chosen for more than one core |
| **A trained worker, and that initialization** | 82 | **0.54** | Chosen. A blob node starts from it in 0.74 s instead of 1.19, and a coordinator in 0.86 instead of 1.33. |

On one core a worker is ready after 2.2 s instead of 2.8 to 3.1; that includes touching its heap. In a catch-up after a restart, three workers used 17 core-seconds instead of 26. I expected the method profiles to matter most. One run without them was no slower, but it had less to read.

## Rules

| Question | Answer |
|---|---|
| When | A worker of an installation trains after 60 s, at the lowest priority, and as the first victim of the kernel's OOM killer. So no first start and no short test waits, and a checkout never trains unless asked. Training takes 30 s of CPU time. |
| What | A cluster on loopback with a SQLite sink, an outage and merges. The classes of the other connectors are only loaded. picocli's class files are too old to be cached. |
| Outdated | Before 25.0.4 the JDK does not check the jars at all (JDK-8377932), and would run the old classes after an upgrade. So the name has a checksum of the directory, our jars, the other jars' names and sizes, the option files and the JDK's release file. |
| Damaged or refused | The JVM checks a CRC, for 0.07 s with the larger cache, and starts without it. The background process then replaces it. |
| Collector | ZGC has no compressed references, so few-core machines have a cache of their own. |

The test suites start their nodes with a class path that has directories, so they do not use it. Its effect on a worker's steady speed was not measured.
