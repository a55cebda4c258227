# A restored SQL job of 0.4.0 saved repeated deletes

**Found by** an independent model tester of upgrades. No release has the bug.

**Symptom.** A job with `sink.start-without-state` copied a Debezium topic, and was restored with `'plan-version' = '0.4'`. It saved each tombstone as a second delete, and its grouped sink stopped.

**Cause.** The state of 0.4.0 does not say whether the log had rows before it, so the option counted as a sign of [earlier rows](second-run-drops-deletes.md). The generator then passed on each retraction of an absent key. From Flink 2.1, that plan has no normalizer that drops the repeated deletes of an upsert source. A new run of it with `sink.ignore-earlier-rows` had the same fault.

**Fix.** If the plan may be that of 0.4.0 and has an upsert source, such retractions are dropped, as in that release. Those of any other source still pass.

**Limit.** That plan keeps its fault: an upsert source cannot delete a row of an earlier run. Such a delete equals a repeated one.

**Cost.** None.

**Test.** `SqlRetractionIT.planOfRelease04SavesARepeatedDeleteOfAnUpsertSourceOnce`, which failed before, and `planOfRelease04DeletesAnEarlierRowOfARetractSource`.
