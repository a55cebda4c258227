# A violation across keys made a dead letter of a valid row

## Found

A model's review of the SQL sinks. The error advised `dead_letter_table`, which then kept the row out of the table.

## Cause

A second unique column, or a foreign key to the same table, relates rows of different vnodes, and those have no order.

## Fix

The sink cannot tell such a row from an invalid one, so it stops, names the cause, and advises dropping the constraint or checking in a trigger. It never makes a dead letter. In `append` no row gives up a unique value, so a duplicate is invalid in any order and remains a dead letter.

## Cost

A keyed sink now stops at a true duplicate of a second unique column too.

## Test

`SqlValidRowContract.stopsAtAViolationAcrossKeys`
