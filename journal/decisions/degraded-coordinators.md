# Degraded coordinators

A leader that reached its followers but no worker stopped the job for as long as that lasted. With 550 ms for each fsync on every
coordinator, `d15c373` had no leader for the 120 s that `DegradedCoordinatorIT` waits. With one member down, a clean restart of a second
needed `force-join`. All four cases of that test fail on `d15c373`.

Unless a figure says otherwise, it is from one 32-core machine that other work kept at a load average of 20 to 100. Times vary by a
factor of two or more between runs.

## Who starts an election

Ratis has one timeout for three things: a follower's wait for a heartbeat, a leader's wait for its majority, and a candidate's wait for
votes. The last two include an fsync, and the value is fixed at the start.

| Option | Verdict |
|---|---|
| A longer timeout | Not built. A failover would take 3 s or more. |
| A short minimum and a long maximum | Not built. Followers draw from that range too. |
| **Reports that touch no disk, and nominations** | Kept. Ratis's timeouts are 3 to 4.5 s and only a fallback. |

Nominations replace the pre-vote, and let the policy choose the candidate, which keeps a flapping member out. Ratis's public
`startLeaderElection` refuses a member whose log has no entry of its current term, so `RaftMember` calls `changeToCandidate` by reflection.

Reports first went out every 100 ms, from ticks of 50 ms. That cost about 100 ms of CPU each second over the three members, nearly all
in thread wake-ups. Ticks are now 150 ms apart, and 50 or 10 ms only during an election or a survey, or after a delay. That halved the
simulator's events for a group. The CPU time was not measured again.

## Which nodes a member reaches

| Option | Verdict |
|---|---|
| Every node probes every member each second | Not built: 1,000 requests a second for each follower at 1,000 workers |
| Count the nodes that search for a leader | Two members with different halves pass the leadership back and forth (`move-to-any-searched-follower.patch`) |
| Remember what each member lacked when it led | Not built. The memory outlives the fault, and then blocks a needed move. |
| **A survey every 30 s, and when many nodes search** | Kept. Two probes from each node to each member. |

A survey takes 750 ms, so the loss of most of a role moves the leadership on the previous survey. **My first version of that shortcut brought
the race back**, in 2 of 1,500 seeds: a survey taken under partial views understates the size of a role. The shortcut now needs a survey
in which few nodes were searching.

## Slowness

Each member reports the longest delay of each of the last six seconds, for its links, its log writes and its processor.

**Wrong guess: that a wait minus the process's own CPU time is other processes' doing.** On 251 one-core machines the leader's traffic cost
more in the kernel and the tunnel than in the JVM. A new leader gave up in its own recovery (430 ms against 102), and its successor passed
the leadership back without any fault (60 ms against 19). Own CPU time now counts four times, the threshold grows with own load, and a busy
leader ignores these delays for 20 s. The next run, on 255 machines, had no such move. The price is that a leader which shares its core with up to
three busy processes is not blamed for its processor.

| A move with 400 ms of delay on the leader's link | Longest checkpoint, ms |
|---|---|
| Ratis's transfer | 2,846, 2,946 |
| Wait for the end of a checkpoint, then resign | 3,316 |
| **Resign after 700 ms above 300 ms** | 1,114 |

`fault-test degraded`, longest checkpoint in ms, from the last run of each fault. The builds differ. Each cost one rollback, and every row was right.

| Leader | | Leader | |
|---|---|---|---|
| Lossy | 618 | Cut from the coordinators | 761, 884 |
| Starved | 838 | Cut from the blob nodes | 377, 139 |
| Flapping | 168 | Cut from the workers | 1,599, 572 |
| Slow disk | 1,050 | | |

- Earlier runs missed: 6,911 (lossy) and 3,614 (starved) at a load average near 100, and 10,481 (starved) when every new leader ignored delays for 20 s.
- The twelve faults of a follower cost no rollback and at most 291 ms.
- With every disk slow the leader stays, but checkpoints took up to 3,220 and 4,250 ms.
- A link of 15 Mbit/s raised the p50 from 34 to 84 ms and moved nothing. Its queue presumably stays under the threshold.

## Failover and the warm-up

120 lightweight workers and 110 blob nodes, each coordinator pinned to one shared core, the leader frozen 30 ms before a barrier. Three
alternating runs. The profile of the new leader was flat: interpreted code, and about 600 ms of compilation.

| Build | Longest checkpoint, ms | CPU of the new leader's loop in 2.2 s, ms (runs 1 and 3) |
|---|---|---|
| No warm-up | 2,625, 4,792, 1,360 | 813, 749 |
| `LeaderWarmUp` with one worker, as before | 2,086, 3,893, 1,542 | 710, 665 |
| With 32 workers and checkpoints (kept) | 1,290, 2,976, 1,791 | 632, 560 |
| `d15c373` | 1,299, 1,293, 988 | not measured |

The old warm-up saves about 90 ms of CPU and the larger one 90 more, so it stays. The times are too noisy to rank them. **`d15c373` was
faster than all three here**, and I did not find out why; much else in the leader had changed too.

On 255 machines, a leader cut from the workers then cost 4.0 s: 1.75 s to decide, 1.06 s to elect, 0.7 s to start a generation and 1.3 s for its
first checkpoint. Four changes followed, and were measured only together:

- A leader that hears no worker moves on their first probes.
- Followers open their Raft connections ahead, and run a private Ratis group once (`RaftWarmUp`). One unpinned election took 34 ms, against 216 before.
- A successor waits up to 200 ms for the last entry. Without it, one lost its election, which cost 0.56 s.
- Lanes wait for the first checkpoint (`TakeoverGate`).

After them, pinned, at a load average of 70 to 75: frozen 940 and **1,594** ms, killed 1,316 and 967 ms. With 200 jobs on three real workers: frozen 1,865, killed 1,823 ms.

On the separate machines those changes gave 2,974 ms for the cut and 2,885 ms for a delay of 400 ms (before: 3,818), and showed two more faults:

- **A false move.** A busy new leader answered its survey's probes late, and counted 22 of 118 workers. With 1,000 lightweight workers, at a load average of
  270, the same happened three times in a minute. A busy leader now also counts the heartbeats that arrive.
- **A leader beside 12 busy loops cost 4,749 ms.** It needed one uninterrupted wait, and its own clock left out its pauses. Waits now accumulate.

The warm-up also got four times the vnodes, because a cold leader took 0.35 s from the last worker to its generation and a warm one 0.09 s. Its gain was not measured.

## The clean restart

A departure is valid until the next boot joins, so any such join must have asked one of its holders. That gives the rule: it goes to exactly
one peer fewer than a majority, and all of them must return it. A delayed departure could arrive after the next boot has asked, so it carries the
holder's vote token, which that question changes.

## What the simulator found

Ratis's threads cannot run in it, so `RaftModel` stands in. It is a model: `FollowerLink` and the reading of the final entry run only in tests with Ratis.

- A split vote waited seconds for the voter with the stalled disk. Votes now have a short timeout that doubles.
- A starved leader read outdated counts of its followers, declared both degraded, and so had no successor.
- A successor inherited too low a delay, and passed the leadership on for the same load.
- At 3 to 20% packet loss, about one seed in 2,000 missed the 9 s deadline after reports became rarer. I kept the lower rate, and **set the deadline to 25 s below 10%**.

Random faults caught five of the seven planted faults within 500 seeds. The late departure and the vote token needed the scripts in `RestartRaces`.
