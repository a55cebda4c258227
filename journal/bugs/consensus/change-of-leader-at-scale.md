# A change of leader exceeded 3 s at scale

**Finder:** the project's [runs on 255 machines](../../measurements/degraded-machines-at-scale.md): 3,051 ms for a lost zone, 4,749 ms for a starved leader, and 11.6 s in a rolling restart. One machine does not reproduce it, so it stays a known issue.

**Changes.** A new leader waits 200 ms, not 300, after the last worker's arrival. Workers get [only the assignments that they lack](../log/assignment-storm.md). A leader no longer resigns for a slow link to its only follower, which a model tester saw once on an overloaded machine (`LeadershipPolicyTest.keepsLeaderWhoseSlowLinkIsAlsoTheOnlyOneOfItsFollower`).

**Measured.** Each coordinator on one core, 15 workers and 9 blob nodes on five more, 400 actors, and a load average of 80 to 155 on the machine. Each fault is a freeze 30 ms before a barrier.

| Longest checkpoint, ms | `f5ba216e`, two runs | Paged assignments | And the shorter wait |
|---|---|---|---|
| The leader | 1,594, 1,131, 1,373; 1,853, 1,500, 1,446 | 1,348, 1,372, 1,648 | 1,452, 1,726, 1,553 |
| The leader's zone | 1,352, 1,265, 1,406; 1,563, 1,308, 1,411 | 1,986, 1,340, 1,714 | 1,454, 1,335, 2,429 |
| Six clean restarts of coordinators, each 4 s after `up` | | 63 to 272 | |

No gain shows in this noise. In the slowest case the election took 1.9 s instead of 0.8, for an unknown cause. Live workers reached the new leader within 135 ms, and blob nodes within 250 ms.

**Not changed.** A new leader waits 700 ms before it places a blob in only two zones. A shorter wait would gain about 150 ms, and give saved rows less spread whenever a zone is merely late. Writers of Flink and embedded jobs share no process with lanes, so a read pause has no link or processor to free for them; on the blob nodes, the [default read limit](../log/no-default-read-limit.md) now protects them too.
