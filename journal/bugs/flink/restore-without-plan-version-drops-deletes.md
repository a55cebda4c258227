# A restored second run dropped the retractions of earlier rows

**Found by** a model reviewer of changed tests, as a suspicion. The tests below then showed it. No release has the bug.

**Symptom.** A stored plan started without state on a log with rows, with `'plan-version' = '0.5'`. After a restore without that option, the delete of an earlier run's row was not saved, and the key had two rows. A second run that was restored with `'plan-version' = '0.4'` was accepted too.

**Cause.** [Another fix](restored-plan-repeats-deletes.md) let the option of the present start decide whether those retractions are saved. Only a start without state checked it.

**Fix.** The state records the decision. A stored plan without the option continues with it. The plan of 0.4.0 lacks the `UPDATE_BEFORE` rows, so that restore is refused unless `sink.ignore-earlier-rows` is set.

**Cost.** One flag in the state.

**Test.** `SqlSecondRunIT.storedPlanOfASecondRunKeepsItsRetractionsAtARestoreWithoutAPlanVersion` and `secondRunIsNotRestoredWithAPlanThatWouldDropItsRetractions`. Both failed before.

**Second fix.** An independent model tester of that fix removed `sink.ignore-earlier-rows` at a restore with the plan of 0.4.0, and behind a `ChangelogNormalize`. The job was accepted, and dropped the deletes of earlier rows. Its removal is now refused for every plan that can need it at a first start. The test is `SqlSecondRunIT.secondRunThatWouldDropDeletesMustIgnoreEarlierRowsAtEachRestore`. Its first version, for the plan of 0.4.0, failed before.
