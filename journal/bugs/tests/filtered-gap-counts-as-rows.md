# The sink model takes an accepted gap of filtered rows for a commit of rows

Fixed. Seed 10712 of `ordinary` failed at `4d1173c0` and at `38c5ea87` (`simulation/run --replay 10712 --messages`): `BarriersFollowTheirRows: sink0 committed epoch 27 without all its rows of vnode 2`. It is an error of the simulator's sink model. The product writes no wrong row, and the invariant is right.

## Cause

A sink with a filter is restored to before its retention, and the gap is accepted. The verdict's `skip_to` has the released point of each vnode, and the task commits them without rows:

| Vnode | Sequence | Stored epoch | Later rows, still in the log |
|---|---|---|---|
| 0 | 0 to 1 | 27 | None |
| 2 | 0 to 1 | 12 | One |

That progress is right. But the filter rejects both skipped rows. `SimulatedConnection.addFilteredRows` finds that the written rows (none) equal the selected rows (none), and adds both to the transaction. `SimulatedSink.skipsLostRows` recognizes a gap only by an empty transaction, so the invariant gets a commit of rows under the highest epoch, 27, and requires vnode 2's second row.

The frozen worker and the writer groups play no part. The gap's commit, `SimulatedConnection` and `skipsLostRows` are unchanged since 0.5.0 (`e85b3ebb`); `addFilteredRows` dates from `3ec26188`. No seed was searched for at 0.5.0.

## Evidence

A trace of the failing commit showed two rows in the transaction, with `mayHaveGap` set and both sequences within the rows once committed. With `addFilteredRows` skipped for a commit that meets the conditions of `skipsLostRows`, the seed passes every invariant and `RecoveryCheck`.

## Fix

That experiment is less strict: after any possible gap, it would also exempt an ordinary replay of only filtered rows from the invariants. So the model records each verdict's `skip_to` by sink and generation, and treats a commit as a gap only if it wrote no row and its updates equal those points. That is stricter than before, when any empty commit within the rows once committed counted as a gap.

`SinkModelTest` keeps the seed. It reaches this case only until the random draws change.
