# A move to another server and table left a gap

## Found

An independent model tester of the fix for [rewinds across updates](rewind-crosses-sink-update.md), before its release. After one update of `url` and `table` and a rewind, the 1,000 rows after the dump went to an obsolete copy of the former table on the new server.

## Cause

The replay combined the former `table` with the present `url`.

## Fix

Only the operator knows which table should get those rows. A vnode's first claim after a change of the table now stops if a rewind finds it behind on another system or at another `url`. The error names `--current-options`, and the way back to the former table. Another database of the same server is not noticed if `url` and `table` change in two updates, in that order.

## Cost

Not measured. The row path is unchanged.

## Test

`OptionHistoryTest.stopsBeforeAReplayIntoAFormerTableOnAnotherSystem`, `OptionHistoryTest.replaysAtAnotherUrlOnceTheFormerTableIsSetAgain`
