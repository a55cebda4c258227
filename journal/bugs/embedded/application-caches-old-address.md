# A Flink or embedded writer keeps a node's former address

**Found by** reading, when the nodes' own cache was shortened.

**Symptom.** A node returns with another IP address, and such a writer resolves its name to the former one, by default for 30 s. No row is wrong.

**Cause.** The client uses `InetAddress`, whose cache belongs to the application's JVM, and has no public way to drop an entry.

**Not fixed.** These were rejected by reasoning:

| Option | Problem |
|---|---|
| Setting the cache's properties in the client | The JVM reads them at its first lookup, which Flink has long made. They would also change the whole application. |
| A DNS client of the library's own | It ignores the system's other name services, so names that resolve today would fail. |
| Another letter case for each lookup | It depends on how the JVM keys its cache, and overrides a policy that its operator may have chosen. |

**Test.** The expected failure is `AddressCacheTest.resolvesTheNewAddressOfANode`.
