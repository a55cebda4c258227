# Many active Iceberg partitions

**Problem.** A lane buffers the rows of all partitions but one, and each full buffer wrote one file
for each partition. The smallest buffer is 2.7 MiB, so the file count depended on the worker's memory.

**Options.** One open file for each partition takes over a megabyte each. A larger buffer only moves
the limit. Neither was built. A full buffer now goes to a temporary file, in linked segments by
partition. The block codec was no fit for that, because it sorts by vnode and renumbers sequences.

**Result.** 50,000 rows in 64 partitions give 64 files at the minimum and at the maximum memory. The
CPU cost of the spill was not measured. Few partitions, as in a table partitioned by time, bypass it.

**Left.** The spill is flushed when its index takes half the buffer, at about 5,400 partitions with
the minimum memory. The metadata of closed files stays on the heap until the range is staged, and
is not counted in the lane's memory.
