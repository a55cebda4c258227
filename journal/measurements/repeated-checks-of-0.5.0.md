# Repeated tests, planted faults and earlier scripts

## Three tests that had failed now and then

`AddColumnIT`, `ReplayModelIT` and `PipelineModelIT` passed 20 times in a row at `55f0f521`. They ran side by side on four cores of a machine whose load average was 46 to 373 on 32 cores, and a round took 141 to 329 s.

Two earlier series shared all the busy cores, at a load average of about 200. In the first, `PipelineModelIT` failed in two of three rounds, at [one failed status request](../bugs/tests/status-poll-ends-wait.md). After that fix it reached its limit of 400 s in the only round of the second. That limit is unchanged, so the test can still fail under such overload.

## Planted faults

At `11402344` all 116 applied exactly, compiled and were caught, and so were all 117 at `c9cd2ff8`.

## New seeds

At `c9cd2ff8`, 20,000 ordinary seeds from 92000000 passed. So did 1,000 seeds from 93000000 of each of `external`, `small-disks`, both blob node and both stale answer scenarios, `worker-shortage`, `sparse-job`, `restores` and `upgrade`. One seed of `external-small-disks` [failed](../bugs/blobs/first-checkpoint-below-share.md). That scenario and the twelve others did not finish 1,000 seeds in the available time.

## The scripts of earlier bugs

195 scripts of independent model testers ran once at `11402344`, under the same load. They cover the wrong results of 0.2.0 and the bugs of 0.4.0, without those of time bounds. 168 passed. Sixteen of the others ran again at `490689e7` on a quieter machine, with `--commit-on-write` where they pipe `consume`, and 13 of those passed. The remaining 14:

| Scripts | Result |
|---|---|
| Debezium's silent differences | Three of five tables differ. A known issue. |
| `--allow-replay` around the upgrade | The sink stops before its first row. A known issue. |
| Rejected records of a grown topic; Debezium's record keys; a missing dead-letter topic | Each times out at an intended stop, which the status names. The last [named the wrong topic](../bugs/kafka/missing-letter-topic-names-source.md). Their later cases did not run. |
| `consume` into a pipe; a column named `_seq` | The intended refusals. |
| `sink pause` of a frozen worker | The command fails after its timeout, as documented. |
| A superseded `ConsumerJob` | Exact in four attempts. In the fifth the successor did not finish, probably because the frozen process held the state file's lock. |
| Temporary files of S3 uploads | The script checks the file's mode; by the code, its directory is private. |
| An update without `partitions`; a sole writer's keys | Each expects a refusal that 0.4.0 already omitted. No key was stale in the second. |
| A failover after a removal | Its standby lags by more than the retention. |
| The operator's soak test | Started without its arguments, so it did not run. |
