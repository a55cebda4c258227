# Two comparisons of a `date` column differed from PostgreSQL

**Found by** an independent model tester of queries and SQL sinks. `due IN (TIMESTAMP '...', '2026-03-31 00:00+02')` missed a row, as did a comparison with `date_bin` of a date.

**Cause.** The planner has one timestamp type, so it applied the offset where PostgreSQL resolves a timestamp without time zone.

**Fix.** `ValuePlanner.lacksTimeZone` follows that resolution, and an untyped constant then drops its offset. Stored plans keep their constants.

**Cost.** Not measured.

**Test.** `QueryPlannerTest.dropsTheOffsetOfAConstantAsPostgresDoes`
