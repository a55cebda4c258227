# `job drop` discarded pending dead letters

**Found by** an independent model tester of the Kafka source.

**Symptom.** A drop shortly after the last checkpoint, or while the topic was missing, left 0 of 100 letters.

**Cause.** Pending letters are inside the splits' offsets, which the coordinator does not interpret.

**Fix.** The command writes the saved letters itself, with the workers' fenced transaction, and refuses if it cannot. It does so again after the drop, for letters that a running job saved in between. A count in each split's report was rejected: it needs a new command field, and would be stale while the job is paused.

A letter still has no content if Kafka removes its record before the letter is written, since a checkpoint holds only offsets. A letter that is written before its checkpoint could also become a row after a recovery with a correction, and the contents of 10,000 letters of up to 32 MiB fit in no checkpoint. A record above the letter topic's `max.message.bytes` cannot be written there at all.

**Cost.** With letters pending, the command needs access to Kafka. `AdminClient.dropJob` does not write them.

**Test.** `MissingRecordsTest.dropWritesEachPendingDeadLetterOnce`; `deadLetterKeepsARecordThatRetentionRemovesBeforeItIsWritten` is an expected failure.

A later change keeps the content; see `../../decisions/dead-letter-backups.md`.
