# Judging workers by their work

## Problem

A worker was healthy if its heartbeats arrived. One that held up a phase for 10 s got no actors for 30 s, and then got them back, whatever its state. On 239 machines one throttled worker gave checkpoints of 7.9 s, one that reached no blob node gave 11 s every 42 s, and one with 400 ms of delay raised the p50 to 834 ms for as long as it lasted.

## Design

Every checkpoint already times every worker on similar work, so the evidence costs no message: the delay of each report, its bytes, and one bit that says the writer never drained its input. `docs/node-health.md` has the rules. Three choices were made by reasoning, without building the alternative:

- Empty cuts are not peers of a cut with rows. They need no upload, so with slow disks the only busy worker would be blamed.
- Source lag is not measured in seconds, which no source interface offers. A writer that is saturated below the rate of unsaturated peers has less capacity than they have. One that is saturated above their rate has a hot key, or is catching up.
- A probe is compared with the same probe on a healthy worker. A fixed limit would keep workers out for ever in a cluster with slow links.

## Results on one machine

`fault-test degraded`: 6 workers at 16,667 rows/s each, faults of 20 s, one run of the first version, on 32 shared cores with a load average near 30. Healthy p99 was 49 ms.

| Fault | Longest checkpoint, ms | p99 from 10 s later, ms | Save delay, ms | Rollbacks | Back after, s |
|---|---|---|---|---|---|
| 15 Mbit/s | 1,377 | 49 | 3,100 | 1 | 15 |
| 400 ms of delay | 1,199 | 55 | 2,233 | 0 | 15 |
| 10% loss | 683 | 175 (a miss) | 2,054 | 1 | 16 |
| Stopped for 95% of the time | 477 | 66 | 1,821 | 0 | 16 |
| Flapping | 1,130 | 32 | 2,053 | 1 | 12 |
| Cannot send to blob nodes | 1,576 | 39 | 3,296 | 1 | 13 |
| Every fsync takes 500 ms | 4,408 | 4,408 | 5,100 | 0 | nobody was named |

The lossy worker was already excluded when the checkpoint of 175 ms happened; its cause was not found. With 3 workers and a load average of 50 to 80, a killed worker cost 830, 948, 1,156 and 1,201 ms, and a frozen one 388, 512, 521 and 760 ms.

## What was wrong at first

| First version | How it showed | Now |
|---|---|---|
| A probe's round took the median of three uploads, and one slow round was ignored | On real machines a worker with 10% loss passed after 12 s, and caused a checkpoint of 582 ms | 81 counted calls in a probe; a stall in two consecutive probes fails |
| Two slow probes among four restarted the probation | On 255 machines a healthy worker was still probing after 190 s. The cause was inferred from the rule. | Up to a third of the probes may be slow |
| A readmitted writer reused its connections | Its first report missed the deadline on real machines. The guess, not verified, is TCP state from the throttled period. | An idle worker closes them when it is probed |
| Late reports alone were to show a starved processor | Beside 12 busy loops a worker was only sometimes late, because the scheduler favors threads that have slept. Exclusion took 17 s. | Other processes' share of the processors corroborates two late reports; the longest checkpoint was then 212 ms |
| `OperatingSystemMXBean` measured that share | 2 to 3 ms for each query | Two lines of `/proc` |
| The deadline was 1.2 s plus twice the peers' delay | With peers at 857 ms it was 2,957 ms, and the checkpoint took 5.5 s. Slow peers predict a slow recovery, so they leave less time and not more. | 1.4 s in that case |
| Silent workers were dropped one by one | A leader that could not send to workers moved the job onto the 60 that happened to be retrying | A mass loss suspends all verdicts for up to 6 s |
| A new leader waited 1.2 s for every planned worker | The loss of a zone with its leader took 2,958 ms | It waits 300 ms after the last arrival of a majority |
| Every moderately slow worker first got half a share | In the simulator, stalls of 200 to 400 ms went on until 14 s after the fault | Long stalls exclude at once |
| A lane that reported no error showed that the sink works | In the simulator an outage was blamed on the only lane that had something to commit | A probe on the other worker must pass |
| Saturation counted against any unsaturated peer | In the simulator, with two workers and slow disks, one was degraded at 99% of the other's rate | Slow peers count as saturated |
| A job's only writer had fixed limits | With a load average of 235 on 32 cores it was excluded in its first checkpoint | The limits grow when most workers compete with other processes |
| A lane without an error cleared its worker | In seed 4008800011 an idle lane kept a failing lane on its worker for 55 s | Probes decide: two failures on the suspect, and a pass on a peer between them |

The simulator's first 102 seeds of this scenario had 5 failures, which are the three rows that name it.

## Limits

- A fault that recurs less often than every 90 s costs a rollback each time. A longer probation would break the return within two minutes.
- In a cluster of up to five workers a restart always ends the probation, because users restart a worker to repair it and cannot spare it. A crash loop there costs a rollback for each crash.
- Read rates are no evidence against a worker. Catch-up rebalancing moves vnodes off slow lanes instead.
- Healthy workers all have the same weight, whatever their processors. A weight is measured only once a worker is late or saturated.
- A worker that delays fewer than four checkpoints in ten, by 100 to 200 ms, takes longer than 10 s to exclude. With the score alone, 4 of 340 seeds from 4,000,000,000 failed (7, 24, 126 and 228; the first three needed 10.9, 20.9 and 10.1 s). `RecentDelays` therefore excludes after four late reports in 10 s while no peer is late. All 340 then pass, but 6 of the next 49 seeds with a slow processor still fail (381, 534, 585, 636, 704 and 908), with 10.1 to 46 s. The rule is more sensitive, and was not measured on real machines. Halving `SEVERE_EXCESS_NANOS` also passed the first 34 seeds, but two consecutive delays of 250 ms would then exclude a worker, which approaches the pauses of healthy machines. Reporting the delay of the worker's own tasks would be direct evidence, and was not tried.
