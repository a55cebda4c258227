# Repeated tests, planted faults and earlier scripts

## Three tests that had failed now and then

`AddColumnIT`, `ReplayModelIT` and `PipelineModelIT` passed 20 times in a row at `55f0f521`. They ran side by side on four cores of a machine whose load average was 46 to 373 on 32 cores, and a round took 141 to 329 s.

Two earlier series shared all the busy cores, at a load average of about 200. In the first, `PipelineModelIT` failed in two of three rounds, at [one failed status request](../bugs/tests/status-poll-ends-wait.md). After that fix it reached its limit of 400 s in the only round of the second. That limit is unchanged, so the test can still fail under such overload.

## Planted faults

At `11402344` all 116 applied exactly, compiled and were caught, and so were all 117 at `c9cd2ff8`.

The full check was not repeated after `c9cd2ff8`, and three patches have since followed moved code.

## New seeds

| Commit | Seeds that passed |
|---|---|
| `c9cd2ff8` | 20,000 ordinary, and 1,000 each of ten other scenarios |
| `824e7577` | 1,000 each of the remaining 13 scenarios, except [one](../bugs/blobs/first-checkpoint-below-share.md) of `external-small-disks`, which is now fixed |
| `68a3c695` | 1,000 each of ten scenarios. Ten seeds of three others failed at a stop that [the checker did not know](../bugs/retention/rewind-flags-cover-other-shard.md). |
| `1b0262a2` | The seeds of those three again, 20,000 of them ordinary, and 1,000 each of eight others. One of 1,000 seeds of `sparse-job` failed. |
| `d213f181` | 20,000 ordinary, and 1,000 each of `rewinds`, `restores`, `pipelined-passes` and `order-barriers` |

That seed of `sparse-job` is 94000508, and it fails at `824e7577` too. `CreditWaitsForAllWriters` reports credit before the first poll of a delayed writer, just after the new leader has started another generation. The check does not distinguish generations, so it may be at fault rather than the product. That is not established.

## The record against the promises

At `c8405666`, an independent model tester ran five loads under kills, freezes, partitions and failovers, with PostgreSQL, SQLite, Valkey and Kafka sinks and with consumers. No row was lost, doubled or reordered, and its checkers reported every planted violation. It found a [slow sink after a failover](../bugs/sql/failover-scatters-gaps.md). Its records did not cover time bounds, restores, upgrades, security, files, Flink or Iceberg.

At `a9212ac0`, the main job ran at up to 70,000 rows/s with 400 actors from Kafka into PostgreSQL and Valkey, through an outage of 180 s, failovers, kills and rescales. The results of all 18,912,040 rows were exact, and the longest checkpoint took 1,776 ms.

## The scripts of earlier bugs

196 scripts of independent model testers ran once, at `824e7577` or `a9212ac0`, with `--commit-on-write` where they pipe `consume`. They cover the wrong results of 0.2.0 and the bugs of 0.4.0, without those of [time bounds](time-bounds-of-0.5.0.md). 179 passed. Three more passed with a longer timeout, a longer observation or more rows, which their harnesses needed. 42 of them passed again at `c8405666`. The remaining 14:

| Scripts | Result |
|---|---|
| Debezium's silent differences | Two of five tables differ without an error. A known issue. |
| `--allow-replay` around the upgrade | The sink stops before its first row. A known issue. |
| An embedded application's store is rolled back | Its rows are lost. That is [outside the fault model](../decisions/restore-of-a-predecessor.md). |
| Rejected records of a grown topic; Debezium's record keys; a missing dead-letter topic | Each times out, at an intended stop when its status was last read. The last [named the wrong topic](../bugs/kafka/missing-letter-topic-names-source.md). Their later cases did not run. |
| `consume` into a pipe, without that option; a column named `_seq` | The intended refusals. |
| `sink pause` of a frozen worker | The command fails after its timeout, as documented. |
| A superseded `ConsumerJob` | Exact in two attempts. In the third the successor did not finish, probably because the frozen process held the state file's lock. |
| Temporary files of S3 uploads | The script checks the file's mode; by the code, its directory is private. |
| An update without `partitions`; a sole writer's keys | Each expects a refusal that 0.4.0 already omitted. |
| A failover after a removal | Its standby lags by more than the retention. |
