# A job with a hot split was backpressured far below its cap (open)

**Symptom.** An independent model tester of the time bounds gave one of eight writers half of 20,000 rows a second, with a cap of 2.5 epochs. The job saved 15,860 rows a second with an empty backlog.

**Cause.** Each writer got an equal part of the room below the cap, and credit returns only at a checkpoint.

**Attempt.** If an equal part was less than two epochs of the busiest writer, seven eighths of the room followed the writers' last epochs. The tester's job then saved 19,988 rows a second, and the simulator passed. But one run of `SmallDisksIT` found a blob node below its reserve. Whether the attempt caused that was not established, so it was left out.
