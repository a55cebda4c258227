# The first node of a new third zone released a long retention

**Found by** an independent model tester of the core.

**Symptom.** After a lost zone's nodes were removed, the operator started four new ones, 6 s apart. With the first, the capacity fell from 158 to 59 MiB, and all retention beyond 60 s went. A restore ended with 21,618 of 122,248 rows.

**Cause.** With three working domains each blob needs a replica in each, so the capacity is the smallest domain's. No registered node was absent, so nothing made the release wait.

**Fix.** A release waits until the capacity regains its earlier size, for at most 10 minutes. A new leader cannot know that size, and waits if some blobs span only two domains. The first form [missed two cases](zone-removal-releases-retention.md).

**Rejected.** Keeping the capacity of two domains while the third is small would leave clusters with unequal domains without their spread.

**Cost.** A job above its share takes no rows until the other nodes have started. A third domain that stays small still shortens the retention after 10 minutes, with the usual event.

**Test.** `ShortDisksTest.keepsALongRetentionWhileANewThirdDomainLowersTheCapacity`, which failed before the fix.
