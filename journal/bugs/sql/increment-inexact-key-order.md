# An increment into an inexact key kept an earlier epoch's value

## Found

An independent model tester of the SQL sinks. With a `citext` key and two spellings in two epochs, 395 of 1,000 keys ended at the earlier value of a column that is not summed.

## Cause

The spellings are in different vnodes, whose lanes commit in any order. Only `upsert` used the key table.

## Fix

`LatestValueWriter` stores in the key table the epoch of each such column's value, and passes a value of an earlier epoch on as null. Sums are never held back. One epoch for the whole key would not do: the latest row may have null in a column, which then belongs to an earlier one. Within one epoch the log does not order different keys, and either value stays. If the table lacks the key, as after a restore without the key table, and refuses the null, the row is inserted with its own values.

## Cost

Such a sink now creates a key table, which needs `CREATE` in the progress table's schema, and uses neither fast merge. It was not timed; `normalized_keys: true` avoids it. The table has a second kind of history, which an upsert takes for empty.

## Test

`keepsLatestValuesOfEqualKeys` of both sinks
