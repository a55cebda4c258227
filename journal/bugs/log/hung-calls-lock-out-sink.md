# A few hung calls kept their sink from connecting again, with a stale error

**Found by** `ConnectorIsolationIT` on an overloaded machine: after two hung stages, an Iceberg sink delivered nothing for two minutes and kept showing its last timeout. The cause below was inferred from that run, and reproduced in a unit test.

**Cause.** A sink with hung calls got no lease once such calls held half of the memory, which two leases that had grown reach by themselves. The earlier failure hid that wait in the status, so the lane was not moved either.

**Fix.** Only the leases' minimums count toward the half, and everything toward three quarters. A lane that is blocked beyond that names the cause and reports a failed connection.

**Cost.** Hung calls may leave other sinks a quarter of the memory for connections, instead of half.

**Tests.** `ConnectionLeaseTest.resumesAfterTwoCallsWithGrownLeasesNeverReturn` and `namesTheMemoryOfHungCallsAsTheCauseOfAFailedConnection`.
