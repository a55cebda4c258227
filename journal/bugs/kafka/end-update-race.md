# `job update` set an end that the job had passed

**Found by** an independent model tester of the connectors.

**Symptom.** A running job got `end: latest`, and a second job started at the printed offsets. An `increment` table summed to 1,520,100 in place of 1,516,650, with no error.

**Cause.** The end was compared with offsets that the command had fetched earlier, and a checkpoint does not change the catalog's version. The replay guard then took the configured end for the last offset read.

**Fix.** An update that sets an earlier end carries the offsets that it was checked against, and the coordinator refuses it at any others. After one such conflict the command pauses the job, repeats the update and resumes the job. The replay guard uses the saved offset if that is beyond the end. An earlier end no longer scans the topic.

**Rejected.** Repeating without a pause may never succeed under a short checkpoint interval. Holding the readers through a source option leaves a changed job behind if the end is then refused.

**Cost.** One request field, and a short pause of a job that is about to end. A command that is killed in that time leaves the job paused, which it announces.

**Test.** `JobChangesTest.refusesAnUpdateThatWasCheckedAgainstOtherOffsets`; `KeyOrderTest.onlyAnEarlierEndDependsOnTheOffsets` and `findsAReplayOfRecordsThatAJobSavedBeyondItsEnd`. `KafkaTopicChangesIT.setsAnEndWhileTheOffsetsAdvanceAndLeavesTheJobRunning` meets the conflict only if a checkpoint falls within the command.
