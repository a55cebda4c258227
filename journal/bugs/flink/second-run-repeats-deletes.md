# A second SQL run saved a repeated delete twice

**Found by** an independent model tester of upgrades, with [the same fault of a restored job](restored-plan-repeats-deletes.md). No release has the bug.

**Symptom.** A job without state on a log with rows saved each repetition of a delete, so a grouped sink subtracted the row twice.

**Cause.** The generator passed on every retraction of a key that its state lacked, because it might belong to a row of the earlier run.

**Fix.** An earlier run leaves at most one row of a key. So the generator records each retracted key, and passes on only the first retraction. It does so only if a source's retractions reach it without an operator that drops repetitions. With `sink.ignore-earlier-rows` it passes on none and records none.

**Open.** The second run's input can begin with a delete that the first run has already saved. Its state and its input then equal those of a run whose first run still had the row. Only the log could tell them apart, and it may have released that delete. The expected failure is `SqlSecondRunIT.secondRunDropsADeleteThatTheFirstHasSaved`.

**Cost.** Such a run keeps one encoded key for each key that it has updated or deleted, without a TTL, and reads that state at each retraction. Not measured. A run that began on an empty log is unchanged.

**Test.** `SqlRetractionIT.secondRunSavesARepeatedDeleteOnce`, which was the expected failure, `SqlSecondRunIT.secondRunSavesADeleteOnceThatIsRepeatedAfterARestore` and `secondRunThatIgnoresEarlierRowsSavesARepeatedDeleteOnce`. All three failed before.
