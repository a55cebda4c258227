# Start-up time of client commands

**Problem.** `status` should answer within a second. It took 1.8 s against an idle local cluster, and
loaded about 4,800 classes: picocli, Jackson, Logback, Netty, protobuf and the JDK's TLS code.

All times are wall times of `status` with TLS, on a shared 32-core machine with a load average of 20 to
40, so they are noisy. Every variant uses the serial collector and only the first JIT tier; those two
flags were not measured by themselves.

| Variant, five alternating runs each | Range, s | Median, s |
|---|---|---|
| No archive, all subcommands modelled | 1.73-1.97 | 1.87 |
| Only the named subcommand modelled | 1.66-1.97 | 1.74 |
| Dynamic class data archive | 1.15-1.48 | 1.27 |
| Both (chosen) | 1.06-1.28 | 1.08 |
| Both, through `bin/epochlog` | 1.11-1.22 | 1.13 |

The target is missed by about 0.1 s on that machine. An idle machine was not measured.

**What lost.**

- An AOT cache (`-XX:AOTCacheOutput`) ran in 1.06-1.14 s where the dynamic archive, just before it, ran
  in 0.93-1.25 s. It took 6.5 s to write against 3.8 s, and 44 MB against 27 MB.
- `-XX:+AutoCreateSharedArchive` would let the script always `exec`. The guess was that it repairs its
  own archive. It did not: after a jar was touched, five runs stayed at the uncached time, and with a
  zeroed archive every run printed a JVM warning. So the script writes to a temporary file and renames
  it, and only after a command has succeeded, since a failed one has not loaded the network classes.

**What is left,** from timestamps in a class loading log taken before the subcommand change: picocli
about 330 ms (its classes were loaded from the jar, not from the archive), the YAML configuration and
Logback about 150 ms, the in-memory key store about 100 ms, and the TLS handshakes about 200 ms.

## Initializing the libraries in parallel

Those costs are serial on the main thread and independent of each other. `status` now starts four threads
that initialize Netty, TLS, protobuf and YAML while picocli works, and joins them before it connects. Five
alternating runs from the archive, with a job of 400 actors, at a load average of about 50:

| Variant | Range, s | Median, s |
|---|---|---|
| Before | 1.21-1.66 | 1.48 |
| Parallel initialization (chosen) | 0.81-1.70 | 0.89 |
| The same without Netty's native libraries | 1.01-2.22 | 1.14 |

The guess that unpacking BoringSSL and epoll costs more than it saves in a short command was wrong. With 105
jobs and a load of 70, the first two rows had medians of 1.70 s and 1.33 s. One core gains nothing.
