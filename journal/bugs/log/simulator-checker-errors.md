# Five failing seeds were errors of the checkers

Eight seeds failed at `8f9e56d6`. Three were bugs of the product: [retention](../retention/retention-counts-from-a-lost-commit.md), [a refused append](../blobs/refused-append-keeps-a-node-full.md) and [elections](../consensus/partial-views-move-the-leadership.md). The table has the others, by their numbers at that commit.

| Seed | Invariant | What happened | The exception now needs |
|---|---|---|---|
| 532120 | `BarriersFollowTheirRows` | A restore brought back an old task's generation, after a later one had rewound one vnode. The old task committed its other vnodes. | A vnode that is not updated, whose rows were once committed, and that a later generation has rewound |
| 522189 | `SinksStopOnlyForALoss` | Two requests had one rewind number, with a restore between them. | A number that was already used |
| 534654 | The same | The former primary used up `--accept-gap`, and the standby had the gap too. | A claim that raises the timeline, and a vnode that has followed the rewind and lacks released rows |
| -1000000309 | The same | A standby without progress was promoted after a restore. | Such a claim, and a contradicted, claimed vnode without progress |
| -541007 | `BlobsUseThreeHealthyDomains` | A commit delayed the response by more than the checker's 2 s. | A fault at most 1.2 s before the request's arrival |

The fourth was listed as a needless stop. It is needed: that standby may be in the middle of the restore, with the rows and without the progress, and to go on would double them.

Later commits changed the random numbers of these seeds, so the new checkers were also applied to `dfe4cb1d`. There all five pass, and the three seeds of the product's bugs still fail. So pass the four failures among ordinary seeds 700000 to 719999: 705123, 713881 and 717912 are of the fourth kind, and 714709 is of the second.

The new scenario `restores` showed a sixth error in 3 of 1,000 seeds (2000020, 2000174 and 2000996 at `51b926c2`). A coordinated sink stopped rightly, its rows came back, and a task moved before the next read, 2 s later. The checker took the stop in the status for a verdict of the new generation. It now uses the generation of the read that recorded the contradiction.
