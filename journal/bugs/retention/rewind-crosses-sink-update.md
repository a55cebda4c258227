# A rewind applied the present options to rows that were committed under earlier ones

## Found

An independent model tester of the operator's tools. After `sink update` from the table `january` to `february`, a failover sent 1,000 of January's rows to `february`. After a change from `upsert` to `increment`, a restore left balances of 303 instead of 203.

## Cause

The update replaced the spec and kept the retained rows. Nothing recorded up to where the former options had applied.

## Fix

From feature level 0.5, `OptionHistory` keeps the former spec while the log retains its rows. Each vnode's boundary is its first accepted claim after the update, or its truncation point if that claim is behind. So an update still applies to the backlog, and needs no reachable target. If a later claim is before a boundary, the shard's sink tasks restart with the former table, mode, column names and version column, and with the present address and credentials. Each vnode stops at its boundary, and the next version follows. A table that keeps its id under a new name is the same target. An inheriting replacement takes over the history.

Two alternatives were rejected. Making the update wait for the retention, as a replacement does, would block it for 36 hours, or for ever while the target is down. A plain stop needs the same limit for each vnode before its way on loses nothing. An epoch cannot serve as the boundary, because vnodes commit at different epochs.

The first build never resumed: a claim compares its options with the job catalog, and took the former ones for an outdated assignment. The sink task now sees its own entry with the replayed options.

The former options may not fit any more, as after a renamed column. The error then names `sink rewind --current-options`. `--trust-target` between an update of the table and its first accepted claim has the same effect, because the new table may come with new progress, which the former options would not find.

## Cost

8 bytes for each vnode and retained version. Such rows are not combined, and a transaction can end its vnodes at different epochs, as a combined one does; the simulator's `BarriersFollowTheirRows` now knows those ends. The options that count are a fixed list of names in `RowOptions`, so a plug-in's other options always take their present values. Rows that were rewound and are still in the backlog at an update count as backlog. The time was not measured.

## Test

`OptionHistoryTest`, `EndSequenceTest`, `RewindAcrossChangesIT`
