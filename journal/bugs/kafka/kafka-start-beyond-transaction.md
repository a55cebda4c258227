# A start offset beyond an open transaction missed a truncation

**Found by** a model's review of the code, and reproduced by an independent model tester of the Kafka source.

**Symptom.** 10 of 20 new records were skipped after the broker lost records below `start_offsets`.

**Cause.** `TopicAdmin.fetchLeaderEpochs` stored no epoch beyond the last stable offset.

**Fix.** It uses the high watermark.

**Cost.** None.

**Test.** `MissingRecordsTest.startOffsetBeyondAnOpenTransactionHasALeaderEpoch`.
