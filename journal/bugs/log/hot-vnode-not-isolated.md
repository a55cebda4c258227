# A hot vnode was not always isolated

## Problem

`SlowSinkIT.deliversTheNeighboursOfAHotVnodeWithoutWaitingForIt` failed in 3 of 50 runs at `8f9e56d6`. No row was wrong, but the vnodes that shared a sink task with a hot one waited for all of its rows. Traces of the balancer showed three causes.

1. The isolation was a side effect of a split by finish time. If the recipient seemed faster, 486 against 459 rows a second, the best split gave it the hot part. Only the given part was tested for isolation, so the step was refused in every round. One split also frees only one side, so an isolation took two moves, and each move doubles the wait for the next.
2. The present task's time left out its open transaction, and the new tasks' time included it. A SQL sink buffers a transaction's rows at once, and these transactions took 4 s.
3. A new task's rate was a third of the true one. A wait for the next commit lowers the rate once it exceeds twice the usual wait, but the first transactions grow by more than that.

## Options

| Option | Result |
|---|---|
| Test both parts of the split, and time all tasks on one basis | 3 of 61 runs failed under load |
| Report no rate until the commits span the whole window | Not built. A task that stalls after two quick commits would never get a rate, and so would never move. |
| **A step of its own** | 60 of 60 runs passed at a load average of about 40 |

The step splits on both sides of the hot vnode at once, and merges other tasks until the connections suffice. Its boundaries come from the backlog alone. It times every task from the last commit, and waits for a commit if it would discard over 1.5 s of work. The meter now expects a transaction to take as long as its rows need at the measured rate.

When the last cold row arrived, the table had 4,490 to 5,572 of the 10,000 rows. The test allows 9,499, and is unchanged.

## A wrong guess

With the new expectation, the meter's unit test still failed, with a rate of 0. Dropping samples older than 3 s had left a window of 1.2 s, which is too short for a rate. A sample is now dropped only if the others span the minimum window.

Three of the new cases in `CatchUpBalancerTest` and one in `ProgressMeterTest` fail without the fixes.
