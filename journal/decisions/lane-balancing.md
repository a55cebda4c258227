# Lanes: ownership, boundaries and balancing

## Problem

2.4 billion rows took 42 s to catch up on 120 one-core workers, against a floor of 13 s, and 280 s with one worker at 100 Mbit/s. Lanes were planned once, before any load was known. Any change restarted all of them, so a sink whose epoch took 75 s committed nothing while one worker restarted every 14 s.

## Ownership

A plan is still one Raft command with the sink's next generation, but a group may name the earlier generation in which it started. The state machine accepts that only for the same vnodes on the same worker. Claims and truncations are fenced by the generation of their range. A plan of the first release has no such field, and reads as all new.

| Option | Why not |
|---|---|
| Shrink a running lane's range | The plug-in contract has one range for each claim |
| A command for each split, merge and move | Three state transitions in place of one, to save a plan of about 10 KB |
| Keep lanes across a rescale | Only actor numbers would change. A rescale stays the way to restart all readers. |

## Where lanes end

I expected the hottest lane to be the main loss. The larger one was hidden. An actor with fewer than 128 vnodes puts all of them into each block, and a block is fetched and decoded whole. 240 lanes over 400 actors each covered 1.67 actors and touched 2.67, so by that count the cluster read 1.6 times the backlog. Giving the hot vnode a lane makes that worse, because both neighbours then decode its rows too.

`VnodeLoads` therefore charges a lane for the other vnodes in its blocks, in proportion to the time that lanes spend outside the sink. A fast sink gets lanes that end where writers do, and a slow one gets its hot vnode isolated. The boundaries are those of the writer plan that produced most of the backlog.

The figures below are from `CatchUpModel`, not from machines: 120 one-core workers, Zipf 0.8, speeds that vary by 20% each second, 0.5 s for a restart, 80% of the work outside the sink, and a floor of 20 s. Each is the mean of four seeds, with 64 connections for each of 4 shards.

| Writer plan | Lanes | Equal workers | One at 15% | Speeds within 33% | Both |
|---|---|---|---|---|---|
| Equal vnodes | By load only | 45.8 | 229.5 | 52.3 | 211.7 |
| | With balancing | 43.3 | 43.8 | 41.7 | 39.4 |
| | At writers' boundaries | 26.5 | 139.2 | 33.5 | 129.7 |
| | Both | 26.7 | 26.7 | 25.3 | 25.8 |
| By load | At writers' boundaries | 23.2 | 137.5 | 30.9 | 127.8 |
| | Both | 23.0 | 23.0 | 24.8 | 23.7 |
| | **Both, with the last fix below and fewer generations** | 22.5 | 22.8 | 23.1 | 23.2 |

With equal vnodes, the hot card's actor alone has 1.3 times a worker's share, and no reader plan can divide it.

On real processes (one busy machine, TLS, 80 actors of 10 vnodes, 48 lanes, 10M rows, alternating with the first release), the processor time for each row was, in ns:

| | Blob nodes | Workers | Coordinator |
|---|---|---|---|
| First release | 307, 309, 317 | 648, 664, 621 | 119, 118, 118 |
| Now | 218, 220, 239 | 603, 594, 623 | 56, 51, 53 |

That includes [the removal of budget requests](reads-yield-to-writes.md). I expected the workers to gain as much as the blob nodes. A catch-up of under 2 s is probably dominated by connecting and compiling, which I did not confirm.

## Balancing

`CatchUpBalancer` predicts when each lane and worker finishes, and repeats one step: cut the last lane, give a part to the first worker, and merge the cheapest adjacent pair if the shard has no spare connection. Mistakes that the model showed:

| Version | Result |
|---|---|
| Any step that gains 8% | 410 to 780 restarts, and 26.8 to 28.5 s on equal workers against 25.9 s without balancing. It chased noise. |
| A step must gain 20% | 9 restarts on equal workers, but 29 to 30 s on unequal ones |
| **The lane must be 1.3 times as late as the mean, and a step must gain 10%** | 23 restarts and 25.3 s on equal workers; 26.0 to 26.6 s on unequal ones |
| A worker's speed from its present lanes | After a move its remaining lane still showed the shared rate, so the worker looked half as fast and lost that lane too |
| The highest speed after a move | Means of up to 44 s: speeds only rose, and overloaded workers kept their lanes. Speeds are now frozen for six rounds. |
| Shared blocks priced by the neighbour's backlog | A nearly finished lane beside a late one seemed to do many times its work, so its worker looked far too fast and got the last lanes. They are now priced by shares of the log. |

The first three rows are from an earlier model with a floor of 23.5 s. Rates are measured between commits, because a SQL sink takes rows into its buffer at once. The age at which a lane may move doubles with each move of its vnodes, which bounds the cost when the database is the limit and moves gain nothing.

## On 120 one-core workers

- A healthy sink restarted all 239 lanes twice, to even out their load. That now happens only while the sink is down or paused, when no connection is lost.
- At `bc9dab7`, 504M rows took 12.8 s: 2.5 s until the first commits, and then 55 to 70M rows/s. That extrapolates to about 40 s for 2.4 billion, **so the target of 25 s was missed**. Checkpoints were slow, which paused reads for up to half of the time; see [reads-yield-to-writes.md](reads-yield-to-writes.md).
- The balancer started about two generations a second, and each sent all 120 workers their assignments. Now only the affected workers get them, and 250 lanes get a generation at most every 1.25 s. Neither change has run on those machines.

## Left

A lane decodes on its sink's thread, so a hot vnode uses one core and only its fetching runs ahead. A new leader does not know the earlier writer plans.
