# `log rows` succeeded with missing rows after its job was submitted again

## Found

An independent model tester of the consumers. It printed 1,054 of 10,000 rows, and exited with 0.

## Cause

Each request named the job. The check for reclaimed rows noticed the other log id, and then cleared its suspicion with the new job's history.

## Fix

`AdminClient` compares the log id after each page of blobs, and the check does so after it has read the history. A log id is never reused, so a match shows that the earlier answers were for that job. `log verify` lists its blobs in the same way.

## Cost

One status request for each page of blobs; not measured.

## Test

`RowIdentityIT.readsNoRowsOfALaterJobWithTheSameName`
