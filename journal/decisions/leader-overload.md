# A leader that gets slower, and never worse

Two kills of a one-core leader stalled all checkpoints for 24.6 s and 11.7 s at full size, and 56 healthy workers were declared down.
[leader-collapse.md](../measurements/leader-collapse.md) has the causes: cold code, and a protocol in which every reaction to a late answer added work.

`benchmarks/measure-leader-failover` reproduces it on one machine: three one-core coordinators under a CPU quota, 120 light workers, 110 light blob
nodes and 320 sink tasks. The fault comes 30 ms before a barrier. At a quota of 30%, a checkpoint of 1.5 s has 450 ms of CPU time, the election included.
The runs had six cores of their own, on a machine whose other cores had a load average of 30 to 140. Equal runs differ by up to a third.

## Results

| Build | Quota | Longest checkpoint after a kill, ms | After a freeze, ms | False verdicts |
|---|---|---|---|---|
| Release 0.5.0, one run | 30% | at least 20,867 | at least 19,521 | 110 blob nodes down and a second election; a recovery |
| `38600a44` | 30% | 1,183, 1,267, 1,230 | 1,454, **1,523**, 1,379 | None |
| `38600a44`, on shared cores, without the followers' collections | 15% | 2,796 | Not run | None |

The target is 1.5 s, which one freeze missed. A freeze first costs the election timeout of 500 ms. The steady leader used 146 to 176 ms/s, so it saturates a quota of 15%.
The two builds were not run alternately. The release ran its own light workers, with three connections each in place of one, and its quota ended 20 s after the fault.

## What each step gained

Quota 30%, a kill, one run each unless there are two figures. The steps accumulate.

| Step | Longest checkpoint, ms |
|---|---|
| Release 0.5.0 | 20,867 |
| The clock of drained input, no resend on a live connection, no unloading of code; with a profiler | 4,886 |
| No retries beside held probes, no fast sampling while late, no specifications, no 230 log lines | 2,156 |
| The same with only the first compiler | 1,531 |
| The same with both compilers at the lowest priority instead | 2,112 |
| With priorities and the exchange: both compilers; only the first | 2,465; 1,904 |
| With takeovers in the warm-up: both compilers; only the first | 2,485; 1,031 |

The last two rows had a defect, which failed the probes that arrived between an election and the term's start. No step after the first had a false verdict.
Only the release and the next row had the followers' collections. The priorities and the deferred inventories were not measured by themselves, and this load's inventories are small.

## The clock

| Option | Verdict |
|---|---|
| Heartbeats on a timer, without awaiting replies | Not built. It is an open loop: 1,000 workers would send 3,000 messages a second to a leader that is already behind. It also does nothing for reports, which take several round trips. |
| The real time up to which every socket has been read | Not built. A worker's next heartbeat follows the leader's answer, so that time still includes the leader's latency. |
| **A clock that advances only after a pass over all connections, by at most 100 ms** | Kept. The worker timeout is then at least 12 passes, and a heartbeat's cycle needs about four. |

It replaced the clock that left out only long pauses, so every timeout and every periodic sweep got it without a change. An answer that waits for a majority's
confirmation waits for other machines, which this clock cannot see, so its worker counts as heard meanwhile.

The price is slower detection under overload, in proportion to the length of a pass. My first version waited for the interval and then for a pass, which took two
passes for each tick. The simulator showed that as a frozen worker that was not replaced in time.

## Bounded work

Removing the timeout of an attempt was not enough. Each caller had its own timeout of 3 or 5 s and then repeated its call, and the simulator found them one at a time:
the allocation of blobs, the sink tasks' polls, the first call to an unconfirmed leader, and a group of one. Each ended in passes of 20 to 40 s that kept growing.
`CoordinatorClient.poll` now waits for as long as its connection lives, and so do probes.

The simulated network drops single messages, which TCP does not. `Endpoint.callUntilLost` lets it report such a loss, so the existing faults keep their timing.

Priorities are batches between passes, and are counted, not timed, so that the simulator runs the same code. A fixed batch would let 3,000 sink tasks wait beyond their session
timeout, so a batch is at least an eighth of the queue. Raft's results still wait for the end of the current pass.

**Not solved:** a client still replaces a connection that is silent for 4.5 s. It cannot tell a pass of that length from a half-open connection.

## The successor's first second

A profile of the first 4 s, before these changes, had 400 ms in the leader's loop, 370 in the compilers, 200 in the members' reports and 90 in attempts to reach the dead member.

- **The reports were a feedback loop that nobody had seen.** A late round trip raised their rate to 100 a second, to detect packet loss, and a busy leader's round trips are late.
- Nodes retried their calls on the followers every 4 to 100 ms, beside probes that would have told them of the election.
- A sink task's assignment has the same id under every leader, and an adopted writer's has no specification. A takeover sent 22 KB to each worker, and now sends ids and actors.
- A blob node without a damaged replica says so in each heartbeat. That is all the first checkpoint needs, so inventories follow it. Digests that would avoid them altogether were not built.
- The warm-up called the leader's handlers directly, and never changed its leader. A successor still loaded 196 classes and compiled 966 methods in 1.5 s.

## The compiler

**Wrong guess: that a lower priority would keep the compilers out of the way.** It gained nothing. Code that the first compiler has instrumented for the second is slow,
and stays so until the second gets the core. A better warm-up gained nothing either while both compilers ran, because 20 checkpoints of 32 workers reach only the instrumented code.

A coordinator on one core therefore uses only the first compiler. **That costs the steady leader a fifth more CPU time.** At a 100 ms interval, with no quota, on shared cores and
after about 70 s, one run each:

| Compilers | Leader, ms/s | Median checkpoint, ms | Longest after a kill, ms |
|---|---|---|---|
| Only the first | 481 | 20 | 522 |
| Both | 403 | 17 | 811 |

The difference may grow once the second compiler has settled. `EPOCHLOG_JAVA_OPTS=-XX:TieredStopAtLevel=4` selects both. Not tried: a warm-up that goes on until the second compiler has the leader's code.

## What remains

A takeover still takes about 400 ms of CPU time, against a floor of about 100. Half is the leader's loop, a quarter is the compiler, and a fifth is the members' reports and Raft.
Each node sends a probe before its call; a follower could hold the call itself. A new generation still sends a job's and a sink's specification once for each assignment.
