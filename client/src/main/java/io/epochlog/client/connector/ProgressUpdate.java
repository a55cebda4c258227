package io.epochlog.client.connector;

/** Moves a vnode to {@code progress}, if its next sequence is still {@code expectedSequence}. */
public record ProgressUpdate(long expectedSequence, VnodeProgress progress) {}
