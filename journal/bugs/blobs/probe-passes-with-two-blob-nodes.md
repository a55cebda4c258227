# A worker that could not write passed its probes

**Found by** an independent model tester of the time bounds.

**Symptom.** With three blob nodes and one dead link, the worker returned and caused a rollback every 100 s.

**Cause.** An append needs three replicas, and the probe passed with two of its three nodes.

**Fix.** The probe draws only usable nodes, and gets up to 16 spares. It still times the faster two, but fails unless three nodes in two failure domains answer.

**Cost.** Two added fields in a probe.

**Test.** The kind `WRITER_CUT_FROM_ONE_OF_THREE_BLOB_NODES` of the simulator's `SparseJobFaults`.
