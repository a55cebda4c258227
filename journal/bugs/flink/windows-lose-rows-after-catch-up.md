# Flink's event-time windows lost rows after a catch-up

**Found by** an independent model tester, from situations that users of other systems have reported.

**Symptom.** Windows counted about 570,000 of 600,000 ordered rows, with a watermark delay of 30 checkpoint intervals.

**Cause.** An epoch of a catch-up spans minutes of event time, and arrives by vnodes. Flink advanced the watermark within it, and dropped the remaining rows as late.

**Fix.** A SQL table's watermark is assigned in the source. `EpochOutput` registers a split without records during each epoch, which holds Flink's minimum. That also covers a strategy that a DataStream program passes to `fromSource`, with no change to the program. An idle timeout would release the empty split, so it is replaced every 500 ms. A [later fix](idle-source-loses-window-rows.md) replaced that split by a wrapper of the strategy.

**Rejected.** Running the strategy in the reader needs a new method, and leaves existing programs wrong. One split for each epoch forgets the highest time of a short epoch. Sorting an epoch by time needs unbounded memory.

**Cost.** A watermark waits for the end of its epoch, and each record reads the clock. Not measured. A SQL savepoint of 0.4.0 with a watermark needs `'plan-version' = '0.4'`, which keeps the bug.

**Test.** `SqlSourceIT.windowsKeepAllRowsOfALongEpoch` counted 2 of 300 rows in nine windows without the fix.
