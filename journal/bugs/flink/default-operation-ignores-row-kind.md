# A lambda mapper wrote every record of a changelog as an insert

**Symptom.** Flink SQL counted 20,000 events in 100 groups. Through a lambda mapper, an `increment` table summed to 4,000,000, and the status was healthy.

**Cause.** The default of `RowMapper.getOperation` was `INSERT`, and a lambda cannot override it.

**Fix.** The default is the kind of a `Row` or a `RowData`. A stream whose type can hold one gets the operator that pairs updates; without that, an `upsert` sink would have deleted keys at barriers. A tuple with a field of another kind, as `toRetractStream` yields, fails the job, because the kind may or may not apply to the tuple.

**Cost.** Flink copies each record of an insert-only stream of rows once more. Not timed.

**Test.** `SqlChangelogIT`, `RowKindsTest`, and the seeded `ChangelogModelIT.lambdaMapperKeepsTheKindsOfRows`.
