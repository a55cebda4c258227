# `ReplayModelIT` took a released epoch for a released row

## Found

`bin/run-tests` on a fresh clone of 0.4.0: `sink add --from epoch:1` succeeded where the test expected a refusal.

## Cause

The test was wrong. It waited until some vnode had released epoch 1, and a vnode without rows does that at once. If the command then ran before the first release of a row, all rows were still retained, and it was right to succeed.

## Fix

The test waits until every sink has released a row of one vnode, and still requires the refusal. `startsAtAnEpochThatIdleVnodesHaveReleased` now also holds the other state, under a retention of an hour, and requires that a sink from epoch 1 gets every row.

## Test

`ReplayModelIT`
