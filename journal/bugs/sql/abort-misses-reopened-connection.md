# An abort went to a connection that its task had already replaced

**Found by** the simulator, seed 883191, in a sweep of 4,000 new seeds.

**Symptom.** `DroppedJobsLeakNothing`: a worker kept one sink connection. No row was wrong.

**Cause.** A read of the progress closes and reopens the connection of a sink that cannot read it again. The abort was bound
to the connection at the time of its request. With starved threads it ran after the reopening, and the call was abandoned
before a second abort, so the hung claim on the new connection was never aborted.

**Fix.** The abort looks the connection up when it runs.

**Cost.** None known.

**Test.** `AbortTest`.
