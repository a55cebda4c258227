# Raising one job's cap released another job's long retention

**Found by** an independent model tester of the core.

**Symptom.** The runbook's `job set other --backlog-cap 500GiB` cut the retained rows of a job with `retention: 36h` from 85 to 5 MiB, on disks that were 20% full. A restore ended with 8,296 of 89,816 rows.

**Cause.** A job could borrow only space that was guaranteed to nobody. The raised cap took all of it as an unused share, so the other job was at its limit, and released until only its own share remained.

**Fix.** Rows beyond the default retention can be given back within seconds, so they may lie in other jobs' unused shares while half of the capacity is free. The owner's growth releases them as before. Its effective cap counts them as returnable.

**Rejected.** Lending until a quarter is free broke `DiskBudgetTest.lendsOnlySpaceThatIsGuaranteedToNobody` by calculation, and leaves a fast owner less room while a release waits for an absent node.

**Cost.** A job may be throttled below its share while a release waits. If the caps exceed the disks, a long retention still ends at half of the capacity.

**Tests.** `DiskBudgetTest.keepsALongRetentionInAnUnusedShareWhileHalfOfTheCapacityIsFree`, which failed before the fix, and `returnsAShareFromALongRetentionAsItsOwnerGrows`.
