# Open simulator seeds

The simulator found these at `86df1444`. None is fixed, and none has an expected failure. `simulation/run --replay SEED` shows each on that commit.

| Seed | Failure | What is known |
|---|---|---|
| 532120 | `BarriersFollowTheirRows` | Not examined |
| -1000000309 | `SinksStopOnlyForALoss`: the progress is missing | A restore stops the sink, `sink rewind` follows, and a standby without progress is promoted before a claim is accepted. `SinkClaims.recordFailover` skips unverified vnodes, so the sink stops again. Eighteen more seeds have this message, and were not replayed. `f9ef5f7b` tightened this invariant. |
| -6102001687 | `SinksStopOnlyForALoss`: the sink is behind the retained rows | Not examined |
| 1102001476 | `ReplicasAreRepairedOrDisksAreFull` | One node is down and two disks are full; the cause is unknown |
| 9102001572 | `LeadershipIsStable` | Not examined |
| 522189, 534654, -541007 | Other failures | Not examined |
