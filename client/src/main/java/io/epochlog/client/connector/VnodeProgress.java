package io.epochlog.client.connector;

import io.epochlog.core.id.Epoch;

/**
 * A sink holds the rows of {@code vnode} below {@code nextSequence}, and so all of {@code epoch}.
 */
public record VnodeProgress(int vnode, Epoch epoch, long nextSequence) {}
