# Each Flink job leaves its class loader in the task manager

Found by an independent model tester of the Flink sink and the embedded writer. The metaspace was full after 13 jobs.

**Cause.** Netty never removes its Flight Recorder listener, and the native TLS contexts were never released.

**Fix.** The connector turns off those events for its own copy of Netty, and a runtime releases its contexts when it closes. Over 200 jobs the metaspace then varied between 109 and 188 MB, with 4 to 9 class loaders; what delays their collection was not determined.

**Cost.** An embedded application in a reloadable class loader shares its Netty, and sets `io.netty.jfr.enabled=false` itself.

**Test.** `FlinkFailureIT.closedClientLeavesTheJobsClassLoaderCollectable`.
