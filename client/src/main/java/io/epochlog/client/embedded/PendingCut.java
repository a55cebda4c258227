package io.epochlog.client.embedded;

import java.util.concurrent.Future;

/**
 * A cut whose staging has begun. A checkpoint may be created from {@code cut} at once, but must not
 * count as complete until {@code staging} has succeeded.
 */
public record PendingCut(StagedCut cut, Future<?> staging) {}
