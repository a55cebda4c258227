# A restored SQL job of 0.4.0 saved repeated deletes

**Found by** an independent model tester of upgrades. No release has the bug.

**Symptom.** A job with `sink.start-without-state` had begun on an empty log, and was restored with the new jar. It saved each repeated Debezium delete again, so a grouped sink counted 70 rows for 80. A tombstone became a second delete with only a key, and stopped that sink.

**Cause.** The state of 0.4.0 does not say whether the log had rows before it, so the option counted as a sign of [earlier rows](second-run-drops-deletes.md). The generator then passed on each retraction of an absent key. A new run with `'plan-version' = '0.4'` and `sink.ignore-earlier-rows` did the same, and from Flink 2.1 that plan has no normalizer.

**Fix.** Both drop such retractions, as 0.4.0 did.

**Failed attempt.** The first fix dropped them only behind an upsert source. The tester then showed the wrong count with `debezium-json`, which repeats whole rows.

**Open.** A second run of 0.4.0 goes on dropping the retractions of the first run's rows. Its savepoint and its input can equal those of a first run that gets a repeated delete, and the log does not record where a run began. The expected failure is `SqlRetractionIT.restoredSecondRunOfRelease04DeletesARowOfTheFirst`.

**Cost.** None beyond that.

**Test.** `SqlRetractionIT.restoredJobOfRelease04SavesARepeatedDeleteOnce`, which failed before, `restoredPlanOfRelease04SavesARepeatedDeleteOnce` and `secondRunWithThePlanOfRelease04SavesARepeatedDeleteOnce`.
