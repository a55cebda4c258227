# Draining a live third zone released a long retention

**Found by** a model's review of [the narrower wait](../blobs/spread-wait-stalls-job.md).

**Symptom.** In a unit test, the two nodes of a third zone were drained 50 s apart. All 100 MiB of retained rows were released in between, although the capacity returned with the second drain.

**Cause.** A draining node lowers its zone's capacity, but `SpreadWait` started only when the registered nodes changed. A new leader waited only if blobs spanned two domains, and a drain lowers no spread.

**Fix.** Each drain of a blob node starts a wait of a minute, on the same conditions. A new leader waits 10 minutes if a blob node is draining and the stored bytes exceed the capacity, since it cannot know of an earlier removal.

**Rejected.** 10 minutes for each drain: the drain of one node without a replacement needs the release, and would stop a job on full disks for that long.

**Cost.** Such a drain throttles the job for a minute, with a warning. Drains that are over a minute apart still shorten the retention.

**Tests.** `ShortDisksTest.keepsALongRetentionWhileTheNodesOfALiveDomainAreDrained` failed before the fix, with and without a change of leader. `releasesAMinuteAfterTheDrainOfASingleNode` bounds the cost.
