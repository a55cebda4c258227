# A simulated slow write outlasted the faults

**Finder:** the simulator, seeds 73100102, 1073100052 and -1073102761 at `f5ba216e`.

**Symptom.** `DroppedJobsLeakNothing`: a worker kept one sink connection.

**Cause.** The model, not the product. In each seed the connection belonged to an abandoned write. A simulated task runs atomically, so the delays of all its batches add up and ignore the abort, and the write had not returned 75 s after the faults. A worker closes a connection only when its call returns.

**Fix.** The end of the faults also ends the delays of running writes. Until then they still ignore an abort, and the check and its deadline are unchanged. With that change alone the three seeds pass on `f5ba216e`.
