# A join with a further condition never retracted a row that stopped matching

**Found by** an independent model tester of the Flink connector.

**Symptom.** 500 of 1,000 keys passed the limit in the join's condition, and stayed in every sink.

**Cause.** For a sink that accepts upserts, Flink plans the join's inputs without `UPDATE_BEFORE`. An update that no longer matches then yields nothing.

**Fix.** The sink asks for `UPDATE_BEFORE`. An outer join then sends each update as a delete and an insert, which the generator joins again within a checkpoint, so that no cascade fires. See [the design](../../decisions/flink-sql-retractions.md).

**Cost.** Not measured.

**Test.** `SqlRetractionIT.joinRetractsARowThatStopsMeetingItsCondition`, `updateBehindAnOuterJoinStaysAnUpdate`.
