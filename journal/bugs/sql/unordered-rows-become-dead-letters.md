# The order of arrival chose which of two valid rows became a dead letter

## Found

A model's comparison of the documents: the highest version was to win in any order of arrival, but of a row and a delete without a version, the second was rejected.

## Cause

Rows of unknown order were ordinary rejected rows. With a dead-letter table, the key's result depended on which lane came first. So did that of two spellings in one epoch.

## Fix

They stop the sink in either order, until `unordered_rows: by_position` gives them one. No order can be derived: the delete has no version, and its split may have lagged.

## Cost

A sink with a dead-letter table stops where it went on.

## Test

`SqlValidRowContract.stopsAtRowsOfUnknownOrderInEitherOrderOfArrival`
