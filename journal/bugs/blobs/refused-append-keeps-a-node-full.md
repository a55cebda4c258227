# One refused append kept a half-empty node full

**Found by** the simulator, `small-disks` seed 102001476 (then 1102001476) at `8f9e56d6`.

**Symptom.** A node with 86,858 free bytes took no blob and no copy. Four blobs kept two replicas, no job wrote, and `repair_error` was empty.

**Cause.** The node reported "disk full" until the refused append would fit, although its writer had long gone. The repairer left the node out as a target, but counted its free bytes when it decided whether to report an error.

**Fix.** While any space is free, a refusal expires after 10 s. A node that reports a full disk counts as having no space for the error.

**A trap.** An outside writer is closed after 30 s of failing uploads on full disks. The expiry restarted that timer, and 2 of 200 `external-small-disks` seeds stalled. A first fix kept the timer while the writer reported an error, and changed nothing: the error also ends whenever the writer gets a blob to try. Only a durable segment now restarts the timer.

**Tests.** `DiskMonitorTest`, and `BlobMaintenanceTest.reportsThatTheOnlyTargetOfARepairHasRefusedAnAppend`.
