# A failed Raft fsync, a restart and a reboot lost every later checkpoint

**Found by** an independent model tester of the storage layer.

**Symptom.** On ext4 over a full thin volume, the fsync of one entry failed on all three coordinators. They were started again and ran for 40 checkpoints. After a remount no log extended beyond that entry, and 940,037 of 1,324,661 saved rows were gone.

**Cause.** After a failed writeback Linux marks the pages clean and keeps their content. The next start read a valid entry from the cache, and its fsync wrote nothing. An installed snapshot had the same weakness.

**Fix.** Each start copies the snapshot and every segment that it keeps to a new file, syncs and renames it, and only then verifies it. The copy goes through a heap buffer, because `Files.copy` and `transferTo` may share blocks instead of writing them. Ratis 3.3.0 ignores a failure when it closes a segment, but its source shows that it has flushed the entries before.

**Rejected.** `O_DIRECT` is missing on some file systems. Rewriting only the open segment would miss one that an earlier release has closed over a hole.

**Reproducing it.** On a machine with other mount namespaces the unmount did not show the loss. Evicting the files' pages with `POSIX_FADV_DONTNEED` did.

**Cost.** A start writes the snapshot and the log once more, and needs free space for the largest file. No format changes.

**Test.** `DiskDamageTest.reliesOnNoByteThatAnEarlierProcessWrote` zeroes the old inode after a restart.
