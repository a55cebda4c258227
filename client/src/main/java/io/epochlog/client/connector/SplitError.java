package io.epochlog.client.connector;

/**
 * Why a split is stopped.
 *
 * @param message names the position and the cause, such as file, line and field
 * @param inputRejected whether the user must correct the input, and not wait for it to return
 */
public record SplitError(String message, boolean inputRejected) {}
