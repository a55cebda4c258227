# One failed write stopped checkpoints for 10 s

**Finder:** a model's review of the code.

**Symptom.** With three usable blob nodes, one failed fsync left no place for a blob for 10 s.

**Cause.** Heartbeats reported every failure for 10 s, and a node with an error gets no blobs.

**Fix.** A first failure is reported for 1 s, and a further one within a minute for 10 s. The failed replica takes no more appends, as before.

**Cost.** A disk that has failed for good gets one more blob, whose first append fails.

**Test.** `TimeBoundIssuesTest.completesCheckpointsInTimeAfterOneFailedWriteAmongThreeBlobNodes`.
