# Closed writers keep their direct memory

Found by an independent model tester of the Flink sink and the embedded writer. A Flink job ran out of direct memory after about 20 restarts, and an embedded application after 68 writers.

**Cause.** Each endpoint had its own two allocators, and closing it freed neither.

**Fix.** A closed endpoint frees its regions, also those that return later. Netty's adaptive allocator cannot be closed, so all endpoints share one. The same job then passed 100 restarts, and the application 200 writers.

**Cost.** Threads other than event loops share that allocator's magazines. Not timed.

**Test.** `RecyclingAllocatorTest.closedEndpointRetainsNoRegion`.
