# Test suites that run side by side

## Problem

One `mvn verify` took 18 to 23 minutes on 32 cores. Maven starts a module only after the tests of its dependencies, so the system tests began after about six minutes. Tests with time bounds shared their cores with everything else.

## Options

| Option | Why not |
|---|---|
| `mvn install`, then one Maven process for each module | It writes to the user's repository, which other checkouts share |
| JUnit's launcher, with one queue of all classes | It schedules best, but repeats the POMs' variables, properties and the class path of the oldest Flink |
| **One build, then `jar:jar surefire:test` for each module** | Chosen. `jar:jar` leaves a current jar unchanged, and lets the reactor resolve it. |

The linters compile into `target/lint` beside the tests. Classes tagged `wall-clock` get 3/8 of the cores, which the other suites get once those classes have ended. Their load still follows the machine's core count, and not that of their own cores. A last step fails if a test class has no report.

## Measured

On 32 cores:

| Run | Time | Tests |
|---|---|---|
| `bin/run-tests` at `6f032af4`, with the reserved cores released by hand, and a few single tests running beside it | 767 s | 3,730; one failed at a key mapping that is now refused |
| `bin/run-tests --fast`, after an earlier build | 61 s | 2,200 |

The system tests without time bounds take longest: 730 s on four forks. The `wall-clock` classes took 449 s on two.

## What failed

A run beside other work, at a load average near 180, failed six classes with time bounds or rates. It also showed that `StaleReportsIT` and `CombiningIT` depend on time, so they have the tag too. `admitsOneOfConcurrentClustersWithTheSameInput` failed because it did not retry as a worker does. My first retry wrote the row again after a commit whose reply was lost, and failed 10 of 80 runs with a doubled row. It now reads its progress first, and passed 150 runs on each database.
