# Faults of most nodes exceed the bound of 3 s (open)

**Found by** a model's audit of the promises, and shown in the simulator.

## Every disk is slow

A row is saved only after an fsync on three blob nodes, and a barrier's append can wait for the one before it. At 1.6 s for each, no placement meets 3 s. Only confirming rows before their fsync would.

## Most workers are frozen

The leader waits 6 s before it moves the work of most workers, because the fault may be short, or its own. I lowered that to 2 s, and froze four of six simulated workers.

| Wait | Frozen for 2.5 s | Frozen throughout |
|---|---|---|
| 6 s | No rollback, no exclusion, longest checkpoint 1.7 s | Longest checkpoint 5.0 s |
| 2 s | One rollback, and four workers excluded | Longest checkpoint 1.0 s, and rows saved 3 s late |

100 seeds each of `worker-fault` and `raft` passed with the shorter wait. It was not kept: both faults look the same for 2 s, and a short pause of a switch or a hypervisor would put the whole load on a third of the workers for their probation. A leader that is cut from its workers also needs about 2 s to pass its office on.

## A leader's link is throttled

A queue below 60 ms moves no leader, and a checkpoint crosses it two or three times. With a threshold of 20 ms, the `raft` seeds passed, but the policy moved a busy leader whose own load explained its delay (`keepsBusyLeaderWhoseOwnLoadExplainsItsDelay`). Such a move costs more than the delay, so the threshold stays.

**Expected failures.** `TimeBoundIssuesTest.completesCheckpointsInTimeWhileEveryDiskIsSlow`, `completesCheckpointsInTimeWhileMostWorkersAreFrozen`, and `LeadershipPolicyTest.movesFromALeaderWhoseThrottledLinkHasAShortQueue`.
