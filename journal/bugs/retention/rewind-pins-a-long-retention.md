# A rewind kept a long retention on full disks

**Found by** an independent review of the [restart of the retention](retention-counts-from-a-lost-commit.md), and then reproduced on real processes.

**Symptom.** A job with a retention of 36 h and a cap of 16 MiB had nearly filled three disks of 64 MiB. Its sink was rewound, and had an outage 6 s later. The job was backpressured at a backlog of 6.2 MiB until the outage ended, beside 42 MiB of retained rows.

**Cause.** After the restart, even a release for lack of space needed 60 s of new confirmations, and an outage gives none. The disk budget assumed that the delay was at most 60 s.

**Fix.** The restart records up to which time the snapshots had already been held for 60 s, as `releasable_time_ms`. A shortage of space can release those at once, as it could before the restore. All other rows, and all rows on disks with room, get their whole retention again.

| Option, rejected by reasoning | Why not |
|---|---|
| Ignore the restart whenever space is short | A row that was lost soon after its commit could be released seconds after its return. |
| Give the newest snapshots the time of the restart | They would count toward the job's share for another minute, which changes other jobs' shares. |

**Tests.** `RetentionRestartTest.shortensALongRetentionInAnOutageThatFollowsRewinds` fails without the fix. `keepsARowOnFullDisksUnlessTheSinkHasHeldItForAMinuteWithoutARewind` checks the opposite bound.

**Still open.** In the first setup, where 60 s of rows take over half of the share, the backlog now reaches 8.8 MiB of 16. A run without the rewind reached the cap. The probable cause is that snapshots of that age are up to 30 s apart, and that confirmations after the rewind do not count. This was not verified.
