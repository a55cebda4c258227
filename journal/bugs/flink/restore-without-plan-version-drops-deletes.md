# A restored second run dropped the retractions of earlier rows

**Found by** a model reviewer of changed tests, as a suspicion. The tests below then showed it. No release has the bug.

**Symptom.** A stored plan started without state on a log with rows, with `'plan-version' = '0.5'`. After a restore without that option, the delete of an earlier run's row was not saved, and the key had two rows. A second run that was restored with `'plan-version' = '0.4'` was accepted too.

**Cause.** [Another fix](restored-plan-repeats-deletes.md) let the option of the present start decide whether those retractions are saved. Only a start without state checked it.

**Fix.** The state records the decision. A stored plan without the option continues with it. The plan of 0.4.0 lacks the `UPDATE_BEFORE` rows, so that restore is refused unless `sink.ignore-earlier-rows` is set.

**Cost.** One flag in the state.

**Test.** `SqlSecondRunIT.storedPlanOfASecondRunKeepsItsRetractionsAtARestoreWithoutAPlanVersion` and `secondRunIsNotRestoredWithAPlanThatWouldDropItsRetractions`. Both failed before.
