package io.epochlog.worker.sink.backlog;

/** The parts of one merge, for a transaction or for a new run. */
record Merge(BacklogMerger merger, MergeSteps steps, MergeSizes sizes) {}
