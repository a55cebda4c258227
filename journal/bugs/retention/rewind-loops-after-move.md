# A rewind into a copied table restarted the sink for ever

## Found

An independent model tester of the fix for [rewinds across updates](rewind-crosses-sink-update.md), before its release. The sink began about ten generations a second, without an error.

## Cause

The default progress table follows the table's schema. The copy's progress started a replay, and the original's progress ended it at once.

## Fix

A claim that would end a replay from another table and another progress table than the recorded ones stops the sink, and names `--current-options`. Comparing the progress ids at the first claim was rejected, because a restore from a dump changes them too.

## Cost

Not measured. The row path is unchanged.

## Test

`OptionHistoryTest.stopsAReplayWhoseFormerTableHasAnotherProgressTable`
