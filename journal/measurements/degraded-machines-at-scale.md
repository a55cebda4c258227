# Degraded machines at scale

The problem: hold the health model, the leadership policy and two-zone writes to their bounds on separate one-core
machines, with default settings. The last run's figures are in
[performance at scale](generator-at-scale.md#degraded-machines). Each fault ran once.

## Attempts

**1. 29 machines, 200,000 rows/s (`6ff8d0c`); rows not checked.** No checkpoint took over 1.5 s, the loss of the leader's zone included.
A worker with 10% packet loss passed its probes while still lossy, and a starved one was excluded only after 17 s.
Probes got more round trips, and workers now report the processor time that other processes take.

**2. 251 machines, 2M rows/s (`a5d0725`); rows not checked.** A leader that could not send to the workers cost **20 s**. It planned
on the half that it still heard, and its successor gave the leadership up again because the takeover made it busy.
Later a healthy leader resigned because it waited longer for its core than an idle follower.
The small run had shown none of this: there a leader is nearly idle.

**Wrong guess:** the leader handled 8,000 to 9,000 TCP segments a second, so I asked for a third of the messages.
Only about 1,300 were ours. The machines' network tunnel made the rest, and costs about as much CPU as the JVM.

**3. 255 machines (`bc9dab7`); rows not checked.** A leader's own load is no evidence any more, and one client of each process
probes for the leader. Followers fell from 25-55% busy to 16-19%. The same cut cost 4,001 ms:

| Step | Seconds |
|---|---|
| From the barrier until the leader resigns | about 0.9 |
| An uncontested election | 1.06 |
| Until the new generation is committed | 0.7 |
| The first checkpoint | 1.3 |

**4. The same machines (`e1c6724`); every row checked.** The coordinators were replaced twice during the run. With a warm-up of
the election (`fa9a143`) it takes 0.2 to 0.3 s, and the cut costs 2,974 ms. A starved leader cost 4,749 ms. At `9d629bc` it
was replaced about 3 s after the fault began, against 4.7 s before.

The second replacement cost 11.6 s. I stopped a coordinator every 20 s, and the previous one needed 19 s to catch
up, so two were absent. At the third stop the leader also lost its majority, to a member that had caught up 4 s before. Its
warm-up on one core is the suspect.

## What remains

- **Every takeover still costs 1.3 to 2 s after detection**: 0.2 to 0.3 s of election, 0.5 to 0.85 s until the generation, and 0.6 to
  0.95 s for the first checkpoint. Not tried: keeping the writers' generation across a change of leader, which
  would remove the last two steps and the rollback.
- **A returning worker can miss its first checkpoint.** It happened after the throttled link, and the worker then stayed
  out for about five minutes. Stale upload connections and a probation that noise restarted are the inferred causes. Both
  were changed afterwards, and neither change has run on separate machines.
- **A catch-up saturates the one-core leader.** During 8 s of it, with a profiler running, the leader had no idle time
  (26% was stolen), a blob node had 19% and a worker 34%. Of the leader's 1,476 samples in that minute, 27% were in
  `BlobService.advanceState`, shortly after the zone's return. Later changes to the read pause and to the number
  of lane moves have not been measured there.
- Not run at this size: 20 minutes at 80% of the peak with a hot key, every disk slow, 200 jobs, and a throttled,
  lossy, flapping or frozen coordinator.

## Keyed catch-up at a tenth of the size

36 machines (`f73366a`): 12 workers, 8 PostgreSQL shards, 200,000 feature rows a second over a million keys, every key checked.
After 208 s of outage, 42 million rows were caught up in 4.2 s. With all readers restarted, 29 million took 5.4 s.
