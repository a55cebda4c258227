# State of a lost log outlived `accept_loss`

**Found by** an independent model tester of the connectors.

**Symptom.** An old correction replaced a new record at the same offset; an old `job skip` range skipped 50 new records; a second truncation before the next record skipped 100 of 300.

**Cause.** The acceptance kept the corrections directory and the ranges, and the moved position had no leader epoch.

**Fix.** An acceptance discards the ranges and generates a new default directory. The moved position has an epoch.

**Cost.** A record that was skipped or corrected but not yet passed stops its partition again. A directory that the user has set must still be emptied by the user.

**Test.** `MissingRecordsTest.acceptedLossKeepsALeaderEpochAndNoDecisionAboutOldRecords`.

**Refuted suspicion.** A watch reads passed records again, so discarded ranges could make it stop at a skipped record that `job skip` no longer accepts. The accepting update itself finds that record, and starts a new watch after it. `LateKeyMoveTest.watchPassesASkippedRecordAfterAnAcceptedLoss` passed without a change.
