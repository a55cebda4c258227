# An unknown lag was shown as 0

**Symptom.** Behind an open transaction, 1,001 records had `lag_ms` and `retention_used_percent` of 0 at 81% of the retention, with no warning. Kafka then deleted them.

**Cause.** The meter looked up times and fetched records as `read_committed`, and every missing measurement defaulted to 0. A search for that default found more cases:

| Case | Now |
|---|---|
| An open transaction | Measured as `read_uncommitted`. Above 50% a warning names the transaction. |
| An earlier record with a timestamp in the future made the partition look recent | The next record is fetched. |
| A quota delays that fetch beyond 5 s | Twelve lookups in the time index bisect the age to 0.5%. Reporting it as unknown would have left a throttled job, which is likely to fall behind, without the retention alert. |
| No `DescribeConfigs`, and retention has removed nothing yet | Unknown, with a warning |
| The next record is already removed | Its age is unknown. |
| No worker reports | The leader shows no lag after two minutes. |
| The job's metric and the total of the text status counted an unmeasured split as 0 | `NaN` and "unknown", and an alert of its own |

The message marks an unknown value with a flag. An optional field would have made each 0 of a worker of 0.3.0 unknown.

**Test.** `LagTest`, `SplitStatusTest`, `SplitMetricsTest.exportsNoZeroForAnUnknownMeasurement` and `StatusFormatTest.showsNoZeroForAnUnknownLag` all failed before the fix.
