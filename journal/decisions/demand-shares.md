# Dividing a limit by demand

## Problem

Three limits were divided without regard to use: the room below the cap among writers, a source's `rows_per_second` among splits, and a sink's `rows_per_second` among backlogs. An idle or stopped holder kept its part, and a busy one fell behind below the limit.

## Decision

`DemandShares` is the one division. Its shares add up to the limit, and none is below 1/32 of what the holder's weight gives it.

- If the demands fit, a holder gets the larger of its demand and a common level. So nothing changes while the former shares suffice.
- Otherwise it gets the smaller of the two, which is max-min fairness.
- An unknown demand counts as the former share. That covers a new holder, an outside engine's writer and a worker of an earlier release.

| Limit | Weight | Demand |
|---|---|---|
| Credit | Equal | Twice the last epoch; unbounded from backpressure until the next checkpoint |
| Source rate | Unfinished splits | Measured by the worker |
| Sink rate | Backlog, unless the task cannot deliver | Measured by the worker |

`RateDemandMeter` reports 1.1 times the recent rate. After a second in which its bucket never filled, it asks for 1.5 times its share, and after two for any amount. A single step to any amount would give every fluctuation of a quiet writer a full share.

A share rises only after the others have been sent their lower ones (`RateShares`), or for credit have confirmed them.

## Rejected

| Option | Why not |
|---|---|
| Measuring use from checkpoints, as `10a4ed2b` did | A share takes effect at some point within an epoch, so a writer that used all of it can seem not to. With an interval of a minute, it also adapts only once a minute. |
| Shares in proportion to use | Writers that all use up their shares keep whatever imbalance they have. |
| Lending unused tokens of the previous second | The shares would exceed the limit. |

## Cost

Beside a holder with a backlog, the others keep a tenth of headroom, so an uneven job reaches about 90% of its rate limit at worst. A holder that wakes beside such a one needs about three seconds for its full share. Both follow from the rules, and were not measured.
