# What a plug-in can still do to its worker

These limits were recorded in `../../decisions/memory-budget.md` and `../../decisions/connector-isolation.md`. None loses a row. Fixes were built and dropped for the first two; see also `hung-calls-lock-out-sink.md`.

**Many sources switch to large rows at once.** A source allocates a row before the worker can learn its size, unless it reserves memory itself, as the file and Kafka sources do. So only reserving the worst case for every poll bounds the heap. That is 64 MiB of a pool of 160 MiB: two polls for a whole worker, and two that hang would stop every job. Built, it bounded the heap only if a slow poll also kept its reservation, and then 1 of the test's 16 jobs was polled while that poll ran. Expected failure: `SourcePollingTest.boundsTheHeapOfPollsWhenManySourcesSwitchToLargeRows`.

**Two hung calls hold two very large rows.** Java cannot take an array from a thread that refers to it, so admitting a third row would exceed the budget. The waiting lane names the cause and reports a failed connection, which lets the coordinator move it. On that worker it waits. An overdraft after 20 s was built. Limited to a pool that is not yet overdrawn, it left the test's healthy sink waiting. Without that limit nothing bounds the heap, of which the budget already takes seven eighths, and the test's lane reported one more hung write. Expected failure: `SharedMemoryTest.deliversLargeRowsWhileTwoCallsWithLargeRowsNeverReturn`.

**64 calls never return.** The worker stops calling that one connector, because threads cannot be killed. It names the cause, reports a failed connection, and resumes when a call returns. That is the intended clear stop. Test: `ConnectionLeaseTest.reportsAFailedConnectionAtTheLimitOfStuckCallsAndResumesWhenTheyReturn`.

**A plug-in calls `System.exit` or fills the heap.** Java 25 has no security manager to refuse the call, and no heap limit for a thread. Only a process for each plug-in confines it. Expected failure: `ConnectorIsolationIT.keepsTheWorkerWhenAPluginEndsTheJvm`.
