# `job wait` and `sink wait` succeeded for another job of the same name

## Found

An independent model tester of the consumers. Both were frozen while their job was dropped with 10,000 undelivered rows, and succeeded for its successor.

## Cause

Each poll resolved the name again.

## Fix

`JobPoller` keeps the log id and the sink id of a command's first status. Every job and sink command that polls for a goal uses it. Binding `AdminClient` itself was rejected, because a program may keep one client across jobs of one name.

## Cost

One more status request before a pause and before `sink accept-order`.

## Test

`JobPollerTest`
