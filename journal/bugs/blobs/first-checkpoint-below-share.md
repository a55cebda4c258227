# An external job was stuck before its first checkpoint, below its disk share

**Found** by seed 93000494 of `external-small-disks`, at `c9cd2ff8`. It fails identically at `11402344`, so the later changes of the shares did not cause it.

**Symptom.** One job held 148.0 KiB with a share of 74.4 KiB. The other had staged 409 rows in 28 KiB, and reported that uncommitted rows fill its disk space. It completed no checkpoint within the recovery's deadline.

**Cause.** The first job had filled four nodes alone. The second was submitted just as one node lost power, and staged rows under the limit of four nodes. Repairs then filled the other three up to their reserves, and its limit fell below its staged rows. The rows ahead of its barrier may use a commit reserve beyond the limit, but that came only from the space above the nodes' reserves, of which none was left.

**Fix.** It then comes from the reserves, as the minimum limits do, and takes at most half of what those may use.

**Cost.** Until the job commits and its sinks deliver, other jobs' minimum limits have less space on such disks.

**Test.** `DiskBudgetTest.takesACommitReserveFromTheReservesOfFullNodes`; the seed in `DiskShareIssuesTest`.
