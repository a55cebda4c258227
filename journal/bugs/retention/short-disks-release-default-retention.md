# Short disks released the default retention

**Finder:** a model's review of the documents, which admitted it.

**Symptom.** A job near its disk limit gave up the last 60 s of a healthy sink, with a warning. A failover then needed `--accept-gap`, and the rows were gone. A sink is always healthy just before its failover.

**Cause.** A deliberate choice of ingest over retention; see "Short disks" in [../../decisions/retention-and-rewind.md](../../decisions/retention-and-rewind.md).

**Fix.** The leader never asks for a release within the default retention. The retention clock advances without ingest, so the job is throttled and does not stall. The state machine still applies `healthy_vnodes` of old entries.

That alone would throttle a fast job with a small cap on empty disks, because another job with a huge cap is assigned all other space. A job's share therefore includes its retained rows of the last 60 s.

**Cost.** A job writes at most its disk limit in about 75 s. `SmallDisksIT` wrote four times a node's size within two minutes only by giving up the retention, so its healthy jobs now set `retention: 1s`; its sizes and deadlines are unchanged, and a new case covers the default. A fast job with a small cap now takes space from a neighbor whose cap exceeds an equal share. The simulator no longer excuses a gap after an early release.

**Tests.** `ShortDisksTest.keepsTheDefaultRetentionOfAHealthySinkOnFullDisks`, `DiskBudgetTest.addsTheDefaultRetentionToAShareBesideAJobThatCouldTakeAllOtherSpace`.
