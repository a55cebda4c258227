# The Flink source stalled on a backlog with Flink's default memory

**Found by** an independent model tester of the Flink connector.

**Symptom.** Four subtasks filled 256 MiB of direct memory. The failed allocations looked like network errors, and the job stayed `RUNNING` with 372,353 of 400,000 rows unread.

**Cause.** Each `LogReader` prefetched 32 MiB, and its allocator could keep 128 MiB of idle buffers, as if it were alone in the process.

**Fix.** `PrefetchShare` divides 64 MiB among the open readers of a class loader. A share limits both the prefetched frames and the idle buffers. One or two readers keep their 32 MiB. A block that exceeds a share is still read whole.

**Cost.** More than two readers in a process prefetch less. Not measured.

**Test.** `PrefetchShareTest`.
