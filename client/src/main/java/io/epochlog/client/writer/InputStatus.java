package io.epochlog.client.writer;

/**
 * The state of a writer's input, for the job's status.
 *
 * @param waitingForCapacity whether an actor would take rows if it could
 * @param error why splits are stopped, or an empty string
 * @param inputRejected whether the user must correct the input
 */
public record InputStatus(
    boolean waitingForCapacity, int unfinishedSplitCount, String error, boolean inputRejected) {}
