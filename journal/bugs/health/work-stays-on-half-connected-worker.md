# Writers and lanes without a peer stayed on workers that were cut from the blob nodes

**Found by** independent model testers of the core and of the time bounds.

**Symptom.** A job whose two writers were both cut saved nothing for 122 s, with a rollback onto the same workers every 10 s. A sink's only lane stayed on a cut worker for 133 s. All workers showed as `healthy`.

**Cause.** A writer was blamed only in comparison with a peer's report. A lane's failure was confirmed only by a probe of its sink, which reads no blob.

**Fix.** `SuspectWorkers` examines the worker of such a writer, or of any failing lane, with the load probe. It is excluded if the probe fails there, passes on another worker, and fails there again. It then returns only by load probes.

**Rejected.** Rotating the plan after each miss would leave the workers `healthy`, and the next plan would use them again.

**Cost.** During an outage of a sink, up to four of its workers at a time run a load probe, each at most every 10 s.

**Test.** The kinds `WRITERS_CUT_FROM_BLOB_NODES` and `LANE_CUT_FROM_BLOB_NODES` of the simulator's `SparseJobFaults`.

An independent model tester of this fix found that another sink's outage made every worker a suspect, so that none was left as a peer. Any healthy worker now serves in that case (`SuspectWorkersTest`).

Another cut a lane's worker from only the three replicas of its blob, among nine blob nodes. The probe chose random nodes and passed, so the sink stayed down for the 100 s observed. The examination now probes the nodes that the lane's error names (`UnreadableBlobProbeTest`). The probes of its probation still choose at random, so that worker returns, and is excluded again if it gets such a lane.
