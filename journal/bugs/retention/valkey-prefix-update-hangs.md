# An update of a Valkey key prefix stopped the sink

## Found

An independent model tester of the fix for [rewinds across updates](rewind-crosses-sink-update.md), before its release. Without any fault, the sink retried for ever with an error about a replaced timeline.

## Cause

Each prefix has its own progress and timeline. The empty new prefix looked like lost commits, so the sink returned to the former prefix, whose timeline was now too low.

## Fix

A change of `key_prefix` clears the `OptionHistory`. The sink fills the new prefix from the retained rows under the present options, as 0.4.0 does.

## Cost

Not measured. The row path is unchanged.

## Test

`OptionHistoryTest.fillsANewKeyPrefixThatHasItsOwnProgressAndTimeline`
