# Two failures of the disk-fault load came from the test machine

**Symptom.** An independent model tester's load shuts down each node's loop file system, mounts it again and restarts the nodes. In two runs several nodes then exited at their start. The first run's logs were not kept. In the second, each node reported `data/lock: Input/output error`.

**Cause.** The kernel logged the eight shutdowns, and no unmount or journal recovery after them. Another test on the machine had created a mount namespace, whose copies of the mounts kept the failed file systems alive, so the next `mount` attached them again. A loop file system without epochlog shows the same: after a shutdown, `umount` and `mount`, a write succeeds, and it fails if `unshare -m` ran in between. In the first run the nodes that failed were the last six of the eight in the order of the remounts, which fits, but does not prove it.

**Wrong guess.** The 4 GiB tmpfs under the loop devices was not full: its peak was 361 MiB in the first three repeated runs, and 159 MiB at the failure.

**Result.** The product is unchanged; a node whose disk fails must exit. Run such loads in a private mount namespace.
