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

**The share omitted the rows that a restart keeps.** In the first setup, the backlog then reached 8.8 MiB of 16. For up to a minute after a rewind, confirmations make no further row releasable, but the budget counted them as if they did. So up to two minutes of rows stayed in a share that was sized for one. The budget now uses the same time as the release, which reverses the second row above: those bytes are held either way, and leaving them out only hid them from the share and from the effective cap. `RetentionRestartTest.countsARowTowardTheShareWhileARewindKeepsItFromBeingReleased` fails without that. The run on real processes was not repeated. Disks that cannot hold the cap and those rows still limit the job, as its status says.
