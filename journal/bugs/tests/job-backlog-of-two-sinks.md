# `AddColumnIT` compared two different backlogs

## Found

`bin/run-tests` on a fresh clone of 0.4.0: `log rows` printed 40,000 rows, and the job's `backlog_rows` was 39,950.

## Cause

The test was wrong. `log rows` prints each vnode from its slowest sink. The job's backlog, like its cap, is that of the one slowest sink, as the job file's reference says. The figures are equal only if one sink is behind the other in every vnode. Both sinks had a rate limit and were stopped after their first commits, so they could have committed different vnodes.

## Fix

The test computes both figures from the sinks' truncation points, and requires each exactly. The command line's reference defines both.

Counting every row that some sink lacks was considered and not built. It would change the documented cap, and the disks are protected by the job's disk share, which counts blobs.

## Test

`AddColumnIT.oldRowsGetNullAndNewRowsTheirValues`
