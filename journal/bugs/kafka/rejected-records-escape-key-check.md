# An added column bypassed the check for moved keys

**Found by** an independent model tester of the Kafka source.

**Symptom.** All records had an unknown field at the submission. After `job update` added the column, 782 to 1,243 of 3,000 keys were stale.

**Cause.** The check passes over rejected records, and was repeated only for a new topic or end.

**Fix.** While the job may not have read its history, a new column or any option that may affect decoding repeats the check. The stage planner gets the new columns, so that the advice of the refusal works.

**Cost.** Such an update scans the history again. A record that a correction file replaces on the workers is still checked only if the command's machine has the file.

**Test.** `KeyOrderTest.checksTheHistoryAgainWhenAnOptionOrAColumnMakesItValid`.
