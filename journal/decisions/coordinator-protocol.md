# Coordinator protocol and metadata

## Problem

The coordinator has to finish a checkpoint on exactly the planned actors, survive any loss or
reordering of messages, and keep its state and its work per checkpoint independent of a backlog of
1,200 epochs (20 minutes) or 86,400 (a day). The decisions below were made by argument before any
code ran. Figures marked "computed" are arithmetic, not measurements.

## Messages: long polls that carry state

| Option | For | Against |
|---|---|---|
| The coordinator pushes events (barrier, abort, credit) | Fewest messages | Each event needs its own retry and ordering rule. Workers need listeners and server certificates. |
| Workers poll, and each reply carries the whole current value | A lost or repeated message needs no special case. The poll is the heartbeat. | About 5 requests a second for each worker and each writer when idle |

Polls won. A barrier releases the held poll, so it costs one message, as a push would. Credit is in
the same reply; the poll returns after 200 ms with no barrier, so credit does not depend on barriers.

## One open checkpoint

With several open checkpoints, epoch 12 can be ready while 11 is not, and an abort has to cascade.
With one, a slow checkpoint delays the next barrier, which then covers everything that came due.
Rows keep flowing in both cases, because writers accept rows of the next epoch during a flush, so the
extra concurrency buys nothing. It also fixes the epochs that a generation can have used: the open one
and the one after. A new generation skips two, with no separate reservation command.

The state machine still checks the predecessor. A leader can lose the reply to a commit, give up on
it, and have it land later.

## Where the per-epoch index lives

| Option | Coordinator state for 24 hours, 120 workers (computed) |
|---|---|
| Block locations in the coordinator | 400 actors x 86,400 epochs = 35M entries or more |
| One index location for each worker and epoch | 10.4M entries |
| One record for each blob; each index lists the earlier indexes of its blob | 346,000 records at 30 s a blob |

The third costs a reader one extra read for each blob. Blobs are ordered by last epoch, and the table
keeps the largest epoch span of any blob, so a lookup scans a window and never the backlog.

## Backlog bytes

The first idea was to count a blob toward the backlog until it is deletable. With a healthy sink that
counts up to 30 s of delivered rows, so a cap below 30 s of ingest would stall a healthy job. The second
was to scale bytes by the fraction of rows delivered, which is wrong when row sizes vary. Now each index
gives every vnode its share of the stored bytes, and a truncation point carries the running sum. That is
exact, and the state machine uses it as a second check: a point at the head must match both counters.

## Credit

Grants as increments would need exactly-once delivery. Limits are cumulative for a generation, so a
repeated grant is harmless. A plain equal share of the room, recomputed at each poll, overshoots when an
idle writer still holds its old, larger share. So a lowered limit frees credit only after the writer has
confirmed it.

## Deletion

"An id below the next id that is not in the table was deleted" needs no extra state, but damaged or
foreign metadata would then delete live data. Deleted ids are an explicit set of ranges. Blobs are deleted
nearly in order, so the set has at most one range for each live blob.

## Finding damaged replicas

Events (node down, short replica, blob closed) each need their own path into a repair queue, and a missed
one is silent. A sweep of 5,000 blobs every 200 ms compares the table with the nodes' reports, whatever
the cause. It covers a 20-minute backlog (4,800 blobs, computed) in one step and a day in 14 s.

## Failure detection

Timeouts run on a clock that advances by at most four ticks between two ticks. A leader that was frozen or
starved would otherwise wake and declare every worker dead.

Worker incarnations are random and unordered. Retiring the old incarnation for good was the first design;
a delayed poll of a dead process reaching a new leader would then retire the live one for ever. The
predecessor is refused only while its successor is up.
