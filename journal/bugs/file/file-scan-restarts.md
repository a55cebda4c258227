# A recovery started a file's scan again

**Found by** a model's load test: while faults went on, a job stayed at 300,001 of 600,000 rows with no error. The sleeps of `file-scan-sleeps.md` made the scan longer than the time between faults; `rows_per_second` takes no part, because a poll returns its unused rows.

**Cause.** A scan's position and findings were only in the reader's memory.

**Fix.** They follow the split's offset until the next row, under a hash of the file's size and time, the options and the schema. A scan that has met an unreadable record stays saved before it. The worker no longer [sleeps between its polls](../log/false-input-announcements.md).

**Cost.** 54 bytes of offset for each running scan.

The verification of a modified file's saved lines had the same fault: with a recovery after each 8 MiB step it never ended. Its position now follows the offset in the same way, under a hash of the file's size and time.

**Test.** `ScanCheckpointsTest`.
