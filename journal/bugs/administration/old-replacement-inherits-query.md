# A replacement by the command line of 0.3.0 inherited the progress of another query

## Found

An independent model tester of the operator's tools. After the replacement and a restore, the table had 1,000 rows that the former sink's filter had excluded.

## Cause

Only the new command line compared the queries before it asked to inherit the progress, and the coordinator trusted the request.

## Fix

The leader refuses such a request before it proposes it, so the fix needs no feature level.

## Cost

Such a replacement needs a newer command line.

## Test

`FeatureLevelTest.acceptsQueryOnlyAfterTheRaiseAndKeepsItInSnapshots`
