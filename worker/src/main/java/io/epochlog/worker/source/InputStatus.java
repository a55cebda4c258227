package io.epochlog.worker.source;

/**
 * The state of a writer's input, for the job's status.
 *
 * @param error why splits are stopped, or an empty string
 * @param inputRejected whether the user must correct the input
 */
record InputStatus(int unfinishedSplitCount, String error, boolean inputRejected) {}
