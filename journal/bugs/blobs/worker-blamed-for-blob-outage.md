# A healthy worker was excluded when the blob nodes returned

**Found by** an independent model tester of the time bounds.

**Symptom.** After two of four blob nodes were frozen for 8 s, the only writer was excluded because it "did not report within 7791 ms".

**Cause.** The deadline was suspended during the outage, but its clock went on.

**Fix.** The deadline counts from the last moment at which no blob could be placed.

**Cost.** None.

**Test.** `WriterMonitorTest.doesNotCountAnOutageOfTheBlobNodesTowardTheDeadline`, and the kind `BLOB_OUTAGE` of the simulator's `SparseJobFaults`.
