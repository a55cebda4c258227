# Historical reads had no rate limit by default

**Finder:** a model's audit of the promises against the brief.

**Symptom.** Without `historical_read_limit`, restarted readers read as fast as the blob nodes could serve them. Under a low limit, hundreds of lanes each held an unspent grant of 1 MiB, and spent them in a burst.

**Cause.** The adaptive cluster-wide rate was removed for its load on the leader ([../../decisions/reads-yield-to-writes.md](../../decisions/reads-yield-to-writes.md)), and grants never shrank below 1 MiB.

**Fix.** The leader computes a default (`DefaultReadBudget`), so it also covers stored jobs and those of `AdminClient`. Jobs without their own limit share 64 MiB/s for each blob node that is up, at least three, plus twice the ingest for each sink that asks.

| Cluster, at 2M rows/s or 142 MB/s | Limit | Least time for 2.4 billion rows, computed |
|---|---|---|
| 3 blob nodes | 485 MB/s | 8.3 min |
| 99 blob nodes | 6.9 GB/s, above the 4.3 GB/s that were measured there | 25 s |

The ingest is taken from whole checkpoints, because a meter over a few seconds reads 0 between those of a Flink job. A grant is 1/4 s of the limit divided by the lane count. Under the default it also covers the lane's next reads for 2 s, so a lane at its share asks four times a second however small its reads are.

**Rejected.** A default in the job parser misses stored jobs, and no constant suits both clusters. A share for each job wastes the shares of slow sinks.

**Cost.** A catch-up needs the leader again, with at most about four requests a second for each lane at the limit. That was not measured with 120 workers. Catch-up balancing pauses while the limit binds.

Three sinks of 400 readers each restart at once over 1 GiB, with four blob nodes and the job paused. One run each, on eight cores of a machine with a load average of 150 to 170; every row was checked.

| | Busiest 3 s, MiB/s | Catch-up, s | Longest checkpoint, ms |
|---|---|---|---|
| `f5ba216e` | 412 | 12.1 | 95 |
| With the default of 256 MiB/s | 277 | 14.4 | 45 |

**Tests.** `ReadBudgetTest.limitsHistoricalReadsByDefault`, `addsTwiceTheIngestToTheDefaultLimit`, `shrinksTheGrantsOfManyLanesToAQuarterSecondOfTheCeiling`. `HistoricalReadsObeyBudget` requires a grant for every historical read of every job again, with no exemption after an update.
