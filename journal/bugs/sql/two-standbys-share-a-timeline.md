# Two standbys were promoted to one timeline, and the wrong one got the rows

## Found

An independent model tester. Standbys A and B of one primary were promoted in turn, and both had timeline 2. When A restarted it got 30,054 of 50,000 rows, with no error.

## Cause

A store's identity was the system id and the timeline's number.

## Fix

The first claim on a timeline above 1 stores a random id in the progress table, and the coordinator records it. Another id on the same timeline stops the sink, and the recorded server is then refused too, until `sink rewind`. Two hosts that both accept writes on one timeline stop it with both names; `pg_postmaster_start_time()` tells them from two addresses of one server. The same holds for servers that hide their timeline, whose former primary was not recognized at all.

The first version compared the ids of different progress tables, and so stopped a sink that moved to another one on the same server; `RunbookIT` showed it.

**An operator is still needed** in both cases. Neither sibling records the other's promotion, so nothing orders them. Without a system id and a timeline, nothing tells a promoted standby from a restore of only the progress, after which a rewind would double rows.

## Other options

| Option | Verdict |
|---|---|
| Record the host | Not built: a proxy hides a change, and a new address invents one. |
| Read the timeline's history file | Not built: it needs a superuser's privileges, and both siblings can have the same switch point. |
| Take an unseen sibling for the newer one | Not built: if it was promoted first and never reached, the true primary is refused for good. |

## Cost

One row in the progress table for each promotion, and the field `timeline_id` in the claim and the sink's record. Older software ignores it. A move between siblings that used to pass while the sink was idle now needs `sink rewind`.

## Test

`PostgresFailoverTest.distinguishesStandbysThatArePromotedToOneTimeline` and `skipsAReadOnlyFormerPrimaryThatHidesItsTimeline`, which hold the expected failures; `ClaimReviewTest.refusesBothServersOfOneTimelineUntilARewindIsRequested`.
