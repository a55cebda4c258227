# A SQL query with `HAVING` failed beside an upsert sink

**Found by** a model developer, who ran 32 ordinary queries through the SQL sink and the source, and compared each with Flink's own result.

**Symptom.** `HAVING`, and a comparison with a scalar subquery, failed the job as soon as a key stopped matching, until the user set `'sink.delete-on-update-timeout'`.

**Cause.** The sink cannot tell a lone `UPDATE_BEFORE` from a source that stalls within an update. It applied that caution also where the plan excludes a stall.

**Fix.** An aggregation, a deduplication, a Top-N and `ChangelogNormalize` emit both halves of an update in one call. If every path to the sink starts at one of them, and has only operators and shuffles that keep barriers in order, no barrier lies within an update. The sink then deletes such a key, without a timeout.

**Rejected.** Turning the row into a `DELETE` in the generator, whose buffer of 4,096 retractions can overflow while the second half is in another channel. An operator before the shuffle would be exact, but changes the ids of other operators, and so breaks savepoints.

**Second fix.** An independent model tester showed that a join with an insert-only table still failed, because the operators that the sink sees do not state a source's row kinds. `QueryNodes` reads them from the planner's nodes, by reflection, and an insert-only source then counts like an aggregation. If the nodes are unreadable, the job fails as before. The test is `SqlSinkIT.filteredAggregationDeletesKeysBehindAJoinWithInserts`, formerly an expected failure.

**Limit.** A filter directly on a changelog source still needs the option.

**Cost.** None.

**Test.** `SqlSinkIT.filteredAggregationDeletesKeys`. Queries of both shapes failed before the fix. `filteredChangelogDeletesKeysOnlyWithTheOption` keeps the stop and the option covered.
