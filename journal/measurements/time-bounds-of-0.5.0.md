# Time bounds after the fixes of 0.5.0

The scripts of an independent model tester ran three times each at `824e7577`, on eight cores of their own. Other tests kept the machine's remaining 24 cores at a load average of 120 to 310, and shared its disk. So a miss may be due to that load, and none was repeated on an idle machine.

| Load and fault | Bound | Longest checkpoint of each run, ms |
|---|---|---|
| 50 workers and one-core coordinators. The leader is killed just after a follower's restart, 17 times in all. | 3 s | **3,195**, 1,160, 733 |
| 500 jobs and one-core coordinators. The leader is killed and returns, twice in each run. | 3 s | **4,410**, **4,253**, 2,258 |
| 500 jobs on three one-core workers. Two of them are stopped and started in turn. | 3 s | **4,991**, **4,130**, 1,694 |
| The same at `4482b6d7`, at a load average of 45 to 100 | 3 s | 2,183, **3,383**, **3,144** |
| A worker freezes every 12 s while a job catches up. Each run had two rollbacks. | 3 s | 730, 684, 327 |
| A blob node that is alone in its zone freezes, 18 times in all. | 500 ms | 194, 339, 189 |

In each of the four runs in which a worker's restart missed the bound, a restarted worker was also excluded as slow.

A job with one hot split saved its 20,000 rows/s without backpressure in all three runs. A new sink with 20 shards had delivered every saved row after 13 s, with 273, 253 and 197 sessions in all.

One machine cannot show the delays of real links, separate disks, or 120 workers with a core each. The full-size run was not repeated.
